-- The values of ctid differ from PostgreSQL's, so only what they identify is compared.
CREATE TABLE parcels (id int PRIMARY KEY, weight int)
INSERT INTO parcels SELECT n, n * 10 FROM generate_series(1, 9) n
UPDATE parcels SET weight = 20 FROM (SELECT 1) AS source (id) WHERE parcels.id = source.id RETURNING tableoid::regclass::text, weight
UPDATE parcels SET weight = 21 FROM (VALUES (1)) AS source (id) WHERE parcels.id = source.id RETURNING tableoid::regclass::text, weight
SELECT tableoid::regclass FROM parcels, generate_series(1, 1) WHERE id = 1
SELECT tableoid FROM parcels a, parcels b
SELECT ctid FROM parcels a, parcels b
SELECT tableoid FROM parcels a JOIN parcels b USING (id)
SELECT ctid FROM parcels GROUP BY weight
SELECT pg_typeof(ctid), count(*) FROM parcels WHERE id = 1 GROUP BY ctid
SELECT id FROM parcels WHERE ctid = (SELECT ctid FROM parcels WHERE id = 3)
SELECT id FROM parcels WHERE ctid = (SELECT ctid::text FROM parcels WHERE id = 3)::tid
SELECT id FROM parcels WHERE ctid NOT IN (SELECT ctid FROM parcels WHERE id > 2)
SELECT id FROM parcels WHERE ctid NOT IN (SELECT ctid FROM parcels WHERE id > 2 UNION ALL SELECT NULL)
SELECT id, ctid IN (SELECT NULL::tid) FROM parcels WHERE id = 1
SELECT a.id, b.ctid IS NULL FROM parcels a LEFT JOIN parcels b ON b.id = a.id + 8
SELECT a.id, b.id FROM parcels a JOIN parcels b ON a.ctid = b.ctid
DELETE FROM parcels WHERE ctid IN (SELECT ctid FROM parcels WHERE id < 3 LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id
DELETE FROM parcels WHERE ctid = ANY (ARRAY(SELECT ctid FROM parcels WHERE id < 5 LIMIT 2)) RETURNING id
DELETE FROM parcels WHERE ctid = ANY (ARRAY(SELECT ctid FROM parcels WHERE id = 9 AND random() < 2)) RETURNING id
-- Equal rows without a key have different values.
CREATE TABLE scans (code text, payload json)
INSERT INTO scans VALUES ('a', '1'), ('a', '1'), ('a', '1'), ('b', NULL), ('b', NULL), (NULL, NULL)
SELECT count(DISTINCT ctid) FROM scans
DELETE FROM scans a USING scans b WHERE a.ctid > b.ctid AND a.code = 'b' AND b.code = 'b'
DELETE FROM scans WHERE ctid NOT IN (SELECT min(ctid) FROM scans GROUP BY code)
SELECT code FROM scans
-- A value ends with the version of its row, also if another row takes the key.
CREATE TABLE codes (code varchar(9), day date, amount numeric, note text, PRIMARY KEY (code, day, amount))
CREATE TYPE pair AS (first int, second text)
CREATE TABLE pairs (key pair PRIMARY KEY, tags text[], document jsonb, padded char(4), period interval)
CREATE TABLE events (id int, note text) PARTITION BY RANGE (id)
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)
CREATE TABLE events_2 (note text, id int PRIMARY KEY)
ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (10) TO (20)
CREATE TABLE keyed_events (id int PRIMARY KEY, note text) PARTITION BY HASH (id)
CREATE TABLE keyed_events_0 PARTITION OF keyed_events FOR VALUES WITH (MODULUS 1, REMAINDER 0)
CREATE FUNCTION count_matches(insertion text, read_table text, change text) RETURNS int[] LANGUAGE plpgsql AS $$
  DECLARE locator tid; old_count int; new_count int;
  BEGIN
    EXECUTE insertion || ' RETURNING ctid' INTO locator;
    EXECUTE format('SELECT count(*) FROM %s WHERE ctid = %L', read_table, locator) INTO old_count;
    EXECUTE change USING locator;
    EXECUTE format('SELECT count(*) FROM %s WHERE ctid = $1', read_table) INTO new_count USING locator;
    RETURN ARRAY[old_count, new_count];
  END $$
SELECT count_matches($$INSERT INTO codes VALUES ('a', '2024-01-01', 1.50, 'x')$$, 'codes', $$UPDATE codes SET note = 'y' WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO parcels VALUES (20, 1)$$, 'parcels', $$UPDATE parcels SET id = id + 1 WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO parcels VALUES (30, 1)$$, 'parcels', $$WITH old AS (DELETE FROM parcels WHERE ctid = $1 RETURNING id) INSERT INTO parcels SELECT id, 2 FROM old$$)
SELECT count_matches($$INSERT INTO scans VALUES ('a', '1')$$, 'scans', $$DELETE FROM scans WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO pairs VALUES ((1, 'a'), '{a}', '{"a": 1.0}', 'a', '1 day')$$, 'pairs', $$DELETE FROM pairs WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO events VALUES (1, 'a')$$, 'events_1', $$DELETE FROM events WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO events_2 VALUES ('a', 11)$$, 'events', $$DELETE FROM events_2 WHERE ctid = $1$$)
SELECT count_matches($$INSERT INTO keyed_events_0 VALUES (1, 'a')$$, 'keyed_events', $$DELETE FROM keyed_events WHERE ctid = $1$$)
INSERT INTO events VALUES (1, 'a'), (1, 'a')
SELECT count(DISTINCT ctid) FROM events
SELECT id, weight FROM parcels
SELECT code FROM scans
SELECT '(1)'::tid
SELECT '(1,65536)'::tid
SELECT id FROM parcels WHERE ctid = '(0,1)' -- expect 0A000
SELECT ctid FROM pg_class -- expect 0A000
CREATE TABLE locators (locator tid) -- expect 0A000
CREATE TABLE locators AS SELECT ARRAY[ctid] AS locators FROM parcels -- expect 0A000
ALTER TABLE parcels ALTER weight TYPE tid USING NULL -- expect 0A000
CREATE VIEW located AS SELECT id FROM parcels ORDER BY ctid -- expect 0A000
ALTER TABLE parcels ADD CHECK (ctid IS NOT NULL) -- expect 0A000
-- OR REPLACE also applies to a partition's own trigger.
CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER audit AFTER INSERT ON events_1 FOR EACH ROW EXECUTE FUNCTION return_row()
CREATE TRIGGER audit AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION return_row('parent')
CREATE OR REPLACE TRIGGER audit AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION return_row('parent')
SELECT tgrelid::regclass::text, tgnargs FROM pg_trigger WHERE tgname = 'audit' AND tgrelid::regclass::text LIKE 'events%'
CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON events_1 FOR EACH ROW EXECUTE FUNCTION return_row()
CREATE OR REPLACE TRIGGER deferred AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION return_row()
