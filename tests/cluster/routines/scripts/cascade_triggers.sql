CREATE FUNCTION show_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    RAISE NOTICE '% % % % %', TG_TABLE_NAME, TG_NAME, TG_OP, OLD, NEW; RETURN coalesce(NEW, OLD);
  END $$;
CREATE FUNCTION show_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    RAISE NOTICE '% % % % [%]', TG_TABLE_NAME, TG_NAME, TG_OP, OLD,
      (SELECT string_agg(changed::text, ' ' ORDER BY id) FROM changed);
    RETURN NULL;
  END $$;
CREATE TABLE bags (id int PRIMARY KEY, parent int UNIQUE REFERENCES bags ON DELETE CASCADE ON UPDATE CASCADE,
  seal int);
CREATE TABLE labels (id int PRIMARY KEY, bag int DEFAULT 9);
CREATE TABLE seals (id int PRIMARY KEY, bag int REFERENCES bags ON DELETE CASCADE ON UPDATE SET NULL);
ALTER TABLE labels ADD FOREIGN KEY (bag) REFERENCES bags ON DELETE SET DEFAULT ON UPDATE CASCADE;
ALTER TABLE bags ADD FOREIGN KEY (seal) REFERENCES seals ON DELETE CASCADE;
INSERT INTO bags VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, NULL), (6, 5), (9, NULL);
INSERT INTO seals VALUES (1, 2), (2, 6);
INSERT INTO labels VALUES (1, 1), (2, 3), (3, 3), (4, 6);
UPDATE bags SET seal = 1 WHERE id = 5;
CREATE PROCEDURE run_changes(trigger_mask int) LANGUAGE plpgsql AS $$
  DECLARE
    definitions text[] := ARRAY[
      'b BEFORE INSERT OR UPDATE OR DELETE ON %I EXECUTE FUNCTION show_call()',
      's AFTER INSERT OR UPDATE OR DELETE ON %I EXECUTE FUNCTION show_call()',
      'd AFTER DELETE ON %I REFERENCING OLD TABLE changed EXECUTE FUNCTION show_rows()',
      'u AFTER UPDATE ON %I REFERENCING NEW TABLE changed EXECUTE FUNCTION show_rows()',
      'r AFTER DELETE ON %I REFERENCING OLD TABLE changed FOR EACH ROW EXECUTE FUNCTION show_rows()',
      '"A" AFTER UPDATE ON %I REFERENCING OLD TABLE changed FOR EACH ROW EXECUTE FUNCTION show_rows()',
      'k AFTER UPDATE OF id ON %I EXECUTE FUNCTION show_call()'];
    table_name text;
    command text;
  BEGIN
    RAISE NOTICE 'trigger_mask=%', trigger_mask;
    FOREACH table_name IN ARRAY ARRAY['bags', 'seals', 'labels'] LOOP
      FOR index IN 1..cardinality(definitions) LOOP
        CONTINUE WHEN trigger_mask & (1 << (index - 1)) = 0;
        EXECUTE 'CREATE TRIGGER ' || format(definitions[index], table_name);
      END LOOP;
    END LOOP;
    FOREACH command IN ARRAY ARRAY[
      'DELETE FROM bags WHERE id = 1',
      'DELETE FROM bags WHERE id IN (2, 5)',
      'DELETE FROM seals',
      'UPDATE bags SET id = id + 10 WHERE id IN (1, 3, 6)',
      'INSERT INTO bags VALUES (2), (7) ON CONFLICT (id) DO UPDATE SET id = 12',
      'WITH removed AS (DELETE FROM seals WHERE id = 1) DELETE FROM bags WHERE id = 3',
      'WITH removed AS (DELETE FROM bags WHERE id = 5 RETURNING id)
         DELETE FROM bags WHERE id = (SELECT max(id) - 4 FROM removed)',
      'MERGE INTO bags USING (VALUES (2), (7)) source (id) ON bags.id = source.id
         WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (source.id)']
    LOOP
      BEGIN
        RAISE NOTICE '%', command;
        EXECUTE command;
        RAISE EXCEPTION 'rolls back the command';
      EXCEPTION WHEN raise_exception THEN
      END;
    END LOOP;
    RAISE EXCEPTION 'rolls back the triggers';
  EXCEPTION WHEN raise_exception THEN
  END $$;
DO 'BEGIN FOR trigger_mask IN 1..127 LOOP CALL run_changes(trigger_mask); END LOOP; END';
CREATE TABLE links (id int PRIMARY KEY, parent int UNIQUE REFERENCES links ON DELETE CASCADE);
CREATE TABLE batches (row_count int);
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN INSERT INTO batches SELECT count(*) FROM changed; RETURN NULL; END';
CREATE TRIGGER r AFTER DELETE ON links REFERENCING OLD TABLE changed FOR EACH ROW EXECUTE FUNCTION count_rows();
INSERT INTO links SELECT id, nullif(id - 1, 0) FROM generate_series(1, 5001) id;
DELETE FROM links WHERE id = 1;
SELECT row_count, count(*) FROM batches GROUP BY 1 ORDER BY 1;
CREATE TABLE hubs (id int PRIMARY KEY);
CREATE TABLE visits (day int, hub int REFERENCES hubs ON UPDATE CASCADE ON DELETE CASCADE) PARTITION BY LIST (day);
CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1);
CREATE TABLE visits_2 (hub int, day int);
ALTER TABLE visits ATTACH PARTITION visits_2 FOR VALUES IN (2);
CREATE FUNCTION report_visits() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RAISE NOTICE '% % % %', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME;
  IF TG_NARGS > 0 THEN RAISE NOTICE '%', (SELECT array_agg(c ORDER BY c) FROM changed c); END IF;
  RETURN NULL; END $$;
CREATE TRIGGER starting BEFORE UPDATE OR DELETE ON visits EXECUTE FUNCTION report_visits();
CREATE TRIGGER updated AFTER UPDATE ON visits REFERENCING NEW TABLE changed EXECUTE FUNCTION report_visits(1);
CREATE TRIGGER deleted AFTER DELETE ON visits REFERENCING OLD TABLE changed EXECUTE FUNCTION report_visits(1);
CREATE TRIGGER own AFTER UPDATE OR DELETE ON visits_1 EXECUTE FUNCTION report_visits();
CREATE TRIGGER each_row AFTER UPDATE OR DELETE ON visits FOR EACH ROW EXECUTE FUNCTION report_visits();
INSERT INTO hubs VALUES (1), (2), (3);
INSERT INTO visits VALUES (1, 1), (2, 1), (1, 2), (2, 2);
UPDATE hubs SET id = id + 10;
DELETE FROM hubs WHERE id = 13;
DELETE FROM hubs;
TABLE visits;
