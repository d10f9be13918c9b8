CREATE TABLE batches (id int PRIMARY KEY);
CREATE PROCEDURE load(first int, INOUT total int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN
    FOR n IN first..first + 3 LOOP
      INSERT INTO batches VALUES (n); total := total + 1;
      IF n % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
    END LOOP;
  END $$;
CALL load(0);
CALL load(-2, total => 5);
TABLE batches ORDER BY id;
DO $$ DECLARE r record; total int := 0; BEGIN
    FOR r IN SELECT id FROM batches ORDER BY id LOOP CALL load(100 + 10 * r.id, total); END LOOP;
    RAISE NOTICE '%', total;
  END $$;
TABLE batches ORDER BY id;
BEGIN;
CALL load(500);
ROLLBACK;
DO $$ DECLARE n int; BEGIN CALL load(600, n); EXCEPTION WHEN division_by_zero THEN NULL; END $$;
CREATE FUNCTION wrapper() RETURNS void LANGUAGE plpgsql AS 'DECLARE n int; BEGIN CALL load(700, n); END';
SELECT wrapper();
SELECT load(1);
CALL wrapper();
CALL absent();
CREATE PROCEDURE summarize(low int, OUT n bigint, OUT top int) LANGUAGE sql
  AS 'DELETE FROM batches WHERE id < low; SELECT count(*), max(id) FROM batches';
CALL summarize(1, NULL, NULL);
SELECT pg_get_functiondef('summarize'::regproc);
DROP FUNCTION summarize(int);
DROP PROCEDURE summarize(int), load;
CREATE TABLE guarded (id int);
DO $$ BEGIN COMMIT; SET TRANSACTION READ ONLY; INSERT INTO guarded VALUES (1); END $$;
DO $$ BEGIN COMMIT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
  RAISE WARNING '%', current_setting('transaction_isolation'); END $$;
CREATE PROCEDURE overloaded(OUT a int, b int) LANGUAGE sql AS 'SELECT b';
CREATE PROCEDURE overloaded(a int, b int) LANGUAGE sql AS 'SELECT b';
DROP PROCEDURE overloaded(int, int);
DROP PROCEDURE overloaded(IN a int, b int);
DROP PROCEDURE overloaded(IN int, IN int);
DROP PROCEDURE overloaded(int, int);
