CREATE TABLE routes (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY,
  route int REFERENCES routes ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, action text);
CREATE FUNCTION run_action() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RAISE NOTICE 'action of %', NEW.id;
  EXECUTE NEW.action;
  RAISE NOTICE 'end of %', NEW.id;
  RETURN NULL;
  EXCEPTION WHEN foreign_key_violation THEN
  RAISE NOTICE 'violation in %', NEW.id;
  INSERT INTO routes VALUES (2);
  RETURN NULL;
  END $$;
CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RAISE NOTICE '% of % at depth %', TG_OP, coalesce(NEW.id, OLD.id), pg_trigger_depth();
  RETURN NULL;
  END $$;
CREATE TRIGGER a_action AFTER INSERT ON parcels FOR EACH ROW WHEN (NEW.action > '')
  EXECUTE FUNCTION run_action();
CREATE CONSTRAINT TRIGGER b_report AFTER INSERT OR DELETE ON parcels INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION report();
INSERT INTO routes VALUES (1);
INSERT INTO parcels VALUES (1, 1, 'SET CONSTRAINTS ALL IMMEDIATE'), (2, 1, '');
INSERT INTO parcels VALUES (3, 1, 'INSERT INTO parcels VALUES (5, 1)'), (4, 1, '');
INSERT INTO parcels VALUES (6, 1, 'SET CONSTRAINTS ALL IMMEDIATE'), (7, 2, '');
BEGIN;
SET CONSTRAINTS ALL IMMEDIATE;
INSERT INTO parcels VALUES (8, 1, 'SET CONSTRAINTS ALL DEFERRED'), (9, 1, '');
INSERT INTO parcels VALUES (10, 1, '');
COMMIT;
DELETE FROM routes WHERE id = 1;
SELECT id, route FROM parcels ORDER BY id;
CREATE TABLE scans (id int PRIMARY KEY, route int REFERENCES routes INITIALLY DEFERRED, note text);
CREATE FUNCTION count_scan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  PERFORM set_config('scans.count', (current_setting('scans.count')::int + 1)::text, false);
  RETURN NULL;
  END $$;
CREATE TRIGGER a_count AFTER INSERT ON scans FOR EACH ROW EXECUTE FUNCTION count_scan();
CREATE CONSTRAINT TRIGGER b_count AFTER INSERT ON scans INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION count_scan();
SET scans.count = 0;
BEGIN;
INSERT INTO scans SELECT id, 3, repeat('x', 100) FROM generate_series(1, 12000) id;
SHOW scans.count;
INSERT INTO routes VALUES (3);
COMMIT;
SHOW scans.count;
