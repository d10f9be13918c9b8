CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount >= 0), note varchar(4));
INSERT INTO stock SELECT n, n * 10 FROM generate_series(1, 4) n;
DO $$ <<main>> DECLARE total int := 0; i int := 7; BEGIN
    <<outer>> FOR i IN REVERSE 9..1 BY 2 LOOP
      FOR j IN 1..i LOOP
        BEGIN
          CONTINUE outer WHEN j > 2; EXIT outer WHEN i = 3;
          IF j = 1 THEN total := total + 1 / (i - 7); ELSIF i = 9 THEN total = total + main.i; ELSE NULL; END IF;
        EXCEPTION WHEN division_by_zero THEN RAISE NOTICE '% % %%', SQLSTATE, SQLERRM; CONTINUE; END;
      END LOOP;
    END LOOP outer;
    WHILE total < 100 LOOP total := total * 2; END LOOP;
    CASE total WHEN 1, 112 THEN RAISE INFO 'first'; ELSE RAISE WARNING 'other %', total; END CASE;
    CASE WHEN found THEN RAISE NOTICE 'found'; END CASE;
    CASE 1 WHEN 2 THEN NULL; END CASE;
  END $$;
DO $$ DECLARE r record; s stock; t stock%ROWTYPE; n stock.note%TYPE; a int[]; x int; y int; BEGIN
    SELECT * INTO r FROM stock ORDER BY id; s := r; s.amount := 1.6; t.id := 9;
    RAISE NOTICE '% % % %', r, s, t, to_json(s);
    SELECT 'x' AS amount INTO r; RAISE NOTICE '%', r.amount;
    SELECT id, amount INTO x, y FROM stock WHERE false; RAISE NOTICE '% % %', x, y, found;
    a[2] := 5; a[4] := 6; a := a || 7; RAISE NOTICE '%', a;
    a := '{}'; FOR i IN 1..3 LOOP a := array_append(a, i); a[i] := a[i] * 2; END LOOP;
    FOREACH x IN ARRAY a LOOP a[2] := 0; RAISE NOTICE '%', x; END LOOP;
    FOREACH a SLICE 1 IN ARRAY ARRAY[[1, 2], [3, 4]] LOOP RAISE NOTICE '%', a; END LOOP;
    INSERT INTO stock VALUES (t.*);
    n := 'too long';
  END $$;
DO $$ DECLARE r record; BEGIN RAISE NOTICE '%', r.id; END $$;
DO $$ DECLARE id int; BEGIN PERFORM id FROM stock; END $$;
DO $$ #variable_conflict use_column
  DECLARE id int := 0; BEGIN SELECT max(id) INTO id FROM stock; RAISE NOTICE '%', id; END $$;
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM stock; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM stock WHERE false; END $$;
DO $$ DECLARE n int; BEGIN UPDATE stock SET amount = 0 RETURNING id INTO n; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ BEGIN EXIT; END $$;
DO $$ BEGIN ASSERT 1 > 2, 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$;
CREATE FUNCTION withdraw(key int, count int, OUT outcome text, OUT remaining int) LANGUAGE plpgsql AS $$
  DECLARE name text; changed bigint;
  BEGIN
    UPDATE stock SET note = 'seen' WHERE id = key;
    GET DIAGNOSTICS changed = ROW_COUNT;
    BEGIN
      INSERT INTO stock VALUES (key + 100, 0);
      UPDATE stock SET amount = amount - count WHERE id = key RETURNING amount INTO remaining;
      IF NOT FOUND THEN RAISE 'no item %', key USING ERRCODE = 'ST001', HINT = 'h'; END IF;
      outcome := 'done ' || changed;
    EXCEPTION
      WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; outcome := name;
      WHEN SQLSTATE 'ST001' THEN RAISE;
    END;
  END $$;
SELECT w.* FROM (VALUES (1, 5), (2, 50), (1, 1)) v(k, c), withdraw(k, c) w;
SELECT withdraw(77, 1);
SELECT * FROM stock ORDER BY id;
CREATE FUNCTION listing(bound int) RETURNS TABLE (key int, label text) LANGUAGE plpgsql AS $$
  DECLARE r record; c CURSOR (low int) FOR SELECT id FROM stock WHERE id > low ORDER BY id;
  BEGIN
    FOR r IN SELECT id FROM stock WHERE id < bound ORDER BY id LOOP
      INSERT INTO stock VALUES (-r.id, 0); key := r.id; label := 'query'; RETURN NEXT;
    END LOOP;
    FOR q IN c(low := 3) LOOP key := q.id; label := 'cursor'; RETURN NEXT; END LOOP;
    RETURN QUERY EXECUTE format('SELECT id, $1 FROM %I WHERE id < 0 ORDER BY 1', 'stock') USING 'dynamic';
    RETURN QUERY DELETE FROM stock WHERE id = -1 RETURNING id, 'deleted';
  END $$;
SELECT * FROM listing(3);
CREATE FUNCTION mismatch() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1::bigint; END';
SELECT mismatch();
CREATE FUNCTION unfinished() RETURNS int LANGUAGE plpgsql AS 'BEGIN END';
SELECT unfinished();
CREATE FUNCTION cheat() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM stock; END';
SELECT cheat();
CREATE FUNCTION open_stock(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
    OPEN c SCROLL FOR SELECT id FROM stock WHERE id > 0 ORDER BY id;
    FETCH LAST FROM c INTO n; RAISE NOTICE '%', n; MOVE ABSOLUTE 1 IN c; RETURN c;
  END $$;
BEGIN;
SELECT open_stock('rest');
FETCH 2 FROM rest;
SELECT open_stock('rest');
ROLLBACK;
CREATE FUNCTION fibonacci(n int) RETURNS numeric LANGUAGE plpgsql AS
  'BEGIN IF n < 2 THEN RETURN n; END IF; RETURN fibonacci(n - 1) + fibonacci(n - 2); END';
SELECT fibonacci(15);
CREATE FUNCTION many() RETURNS SETOF stock LANGUAGE plpgsql AS
  'BEGIN FOR n IN 1..30000 LOOP RETURN NEXT (n, n, NULL)::stock; END LOOP; END';
SELECT sum(amount) FROM many();
DO $$ DECLARE bound int := 2; BEGIN
    CREATE TABLE archive AS SELECT id FROM stock WHERE id > bound;
    ALTER TABLE archive ADD flag bool DEFAULT true;
    BEGIN CREATE TABLE extra (); CREATE TABLE archive (); EXCEPTION WHEN duplicate_table THEN NULL; END;
    SET LOCAL application_name = 'inner';
    RAISE NOTICE '% % %', (SELECT count(flag) FROM archive), to_regclass('extra'), current_setting('application_name');
  END $$;
CREATE FUNCTION drop_archive() RETURNS int LANGUAGE plpgsql AS 'BEGIN DROP TABLE archive; RETURN 1; END';
UPDATE archive SET id = drop_archive();
DO $$ DECLARE c CONSTANT refcursor; BEGIN OPEN c FOR SELECT 1; END $$;
DO $$ DECLARE c CONSTANT refcursor := 'named'; BEGIN OPEN c FOR SELECT 1; END $$;
