CREATE TABLE depots (id int PRIMARY KEY)
INSERT INTO depots VALUES (1), (2), (3)
CREATE TABLE scans (id int, day int, depot int REFERENCES depots ON DELETE CASCADE, note text CHECK (note <> ''), PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
TABLE scans
INSERT INTO scans VALUES (1, 1)
CREATE TABLE early PARTITION OF scans (note DEFAULT 'early') FOR VALUES FROM (MINVALUE) TO (10)
CREATE TABLE middle (note text CONSTRAINT scans_note_check CHECK (note <> ''), depot int, day int NOT NULL, id int NOT NULL)
INSERT INTO middle VALUES ('a', 1, 20, 0)
ALTER TABLE scans ATTACH PARTITION middle FOR VALUES FROM (10) TO (20)
ALTER TABLE scans ATTACH PARTITION middle FOR VALUES FROM (9) TO (21)
ALTER TABLE scans ATTACH PARTITION middle FOR VALUES FROM (10) TO (21)
CREATE TABLE others PARTITION OF scans DEFAULT PARTITION BY HASH (id)
CREATE TABLE even PARTITION OF others FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE odd PARTITION OF others FOR VALUES WITH (MODULUS 2, REMAINDER 1)
INSERT INTO scans SELECT n, n, n % 3 + 1 FROM generate_series(1, 30) n RETURNING tableoid::regclass, id
CREATE TABLE late PARTITION OF scans FOR VALUES FROM (30) TO (40)
INSERT INTO early VALUES (50, 50)
INSERT INTO scans VALUES (15, 15)
INSERT INTO scans VALUES (99, 15, 9)
INSERT INTO scans VALUES (15, 15), (40, 15) ON CONFLICT (id, day) DO UPDATE SET note = 'upserted' RETURNING tableoid::regclass, *
SELECT id FROM scans WHERE day >= 9 AND day <= 10 OR day IN (21, NULL) OR day IS NULL
SELECT id FROM scans ORDER BY id DESC, day DESC LIMIT 4
SELECT d.id, s.tableoid::regclass FROM depots d LEFT JOIN scans s ON s.day = d.id * 12
SELECT id FROM scans WHERE day BETWEEN 9 AND 21 FOR UPDATE
TABLE ONLY scans
CREATE TABLE events (text text)
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (concat_ws(' ', tg_when, tg_level, tg_op, tg_table_name, new)); RETURN coalesce(new, old); END $$
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OF day OR DELETE ON scans FOR EACH ROW EXECUTE FUNCTION record_event()
CREATE TRIGGER after_row AFTER INSERT OR UPDATE ON scans FOR EACH ROW WHEN (new.id = 9) EXECUTE FUNCTION record_event()
CREATE TRIGGER after_statement AFTER UPDATE ON scans EXECUTE FUNCTION record_event()
CREATE TRIGGER leaf_statement AFTER UPDATE ON early EXECUTE FUNCTION record_event()
CREATE TABLE photos (id int, day int, FOREIGN KEY (id, day) REFERENCES scans ON UPDATE CASCADE)
INSERT INTO photos VALUES (9, 9), (25, 25)
INSERT INTO photos VALUES (9, 10)
UPDATE scans SET day = day + 1 WHERE day IN (8, 9, 20) RETURNING tableoid::regclass, *
TABLE events
TABLE photos
UPDATE early SET day = 50
DROP TRIGGER before_row ON early
DROP TABLE middle
TRUNCATE middle
ALTER TABLE scans DETACH PARTITION early
DROP TABLE photos
MERGE INTO scans USING depots d ON day = d.id * 11 WHEN MATCHED AND d.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET day = 12 WHEN NOT MATCHED THEN INSERT VALUES (d.id, d.id)
DELETE FROM depots WHERE id = 3
ALTER TABLE scans ADD weight int DEFAULT 5 CHECK (weight > 0), ADD doubled int GENERATED ALWAYS AS (id * 2) STORED
ALTER TABLE scans ALTER weight TYPE bigint USING weight + id
ALTER TABLE scans RENAME note TO remark
ALTER TABLE scans ALTER remark SET NOT NULL
ALTER TABLE scans DROP day
ALTER TABLE scans DROP depot
ALTER TABLE middle DROP weight
ALTER TABLE middle ADD extra int
ALTER TABLE middle DROP CONSTRAINT scans_note_check
-- An online build finds that a nested partition's key is missing before it finds a duplicate.
CREATE UNIQUE INDEX ON scans (day) -- expect 0A000
SELECT 1; CREATE UNIQUE INDEX ON scans (day)
CREATE INDEX by_remark ON scans (lower(remark))
DROP INDEX middle_lower_idx
CREATE INDEX by_weight ON ONLY scans (weight)
CREATE INDEX middle_by_weight ON middle (weight)
ALTER INDEX by_weight ATTACH PARTITION middle_by_weight
SELECT tableoid::regclass, * FROM scans
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), pg_partition_root(oid) FROM pg_class WHERE relnamespace = current_schema::regnamespace
SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index WHERE indrelid IN (SELECT relid FROM pg_partition_tree('scans'))
SELECT pg_get_partition_constraintdef('middle'::regclass)
DROP INDEX by_remark
SELECT * FROM pg_partition_tree('scans_pkey')
TRUNCATE scans
TABLE middle
DROP TABLE scans
SELECT relname FROM pg_class WHERE relnamespace = current_schema::regnamespace
CREATE TABLE hashed (a bigint, b text, c uuid, d date, e char(9), f bool, g timestamptz) PARTITION BY HASH (a, b, c, d, e, f, g)
CREATE TABLE first PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE second PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 1)
INSERT INTO hashed SELECT nullif(n - 20, 0) * 12345678901, repeat('x', n), md5(n::text)::uuid, date '1999-12-20' + n, n, n > 9, to_timestamp(n) FROM generate_series(0, 40) n
SELECT a FROM first
CREATE TABLE listed (code text) PARTITION BY LIST (lower(code))
CREATE TABLE vowels PARTITION OF listed FOR VALUES IN ('a', 'e', NULL, 'a')
CREATE TABLE consonants PARTITION OF listed DEFAULT
INSERT INTO listed VALUES ('A'), ('b'), (NULL), ('e'), ('e')
UPDATE listed SET code = 'z' WHERE lower(code) > 'b' OR lower(code) IS NULL
SELECT tableoid::regclass, * FROM listed WHERE lower(code) <= (SELECT 'z')
CREATE TABLE codes (code text PRIMARY KEY)
INSERT INTO codes SELECT DISTINCT code FROM listed
ALTER TABLE listed ADD FOREIGN KEY (code) REFERENCES codes ON UPDATE CASCADE
UPDATE codes SET code = translate(code, 'Az', 'ce')
SELECT tableoid::regclass, * FROM listed
CREATE DOMAIN zone AS int
CREATE TABLE zoned (zone zone) PARTITION BY LIST (zone)
DROP DOMAIN zone CASCADE
TABLE zoned
ALTER TABLE listed ADD number serial
ALTER TABLE listed DROP number
TABLE vowels
-- A partition cannot differ from its parent.
CREATE DOMAIN label AS text
CREATE TABLE routes (id int, name text, depot int REFERENCES depots, doubled int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY RANGE (id)
CREATE TABLE routes_collated (id int, name text COLLATE "POSIX", depot int, doubled int GENERATED ALWAYS AS (id * 2) STORED)
CREATE TABLE routes_labelled (id int, name label, depot int, doubled int GENERATED ALWAYS AS (id * 2) STORED)
ALTER TABLE routes ATTACH PARTITION routes_collated DEFAULT
ALTER TABLE routes ATTACH PARTITION routes_labelled DEFAULT
CREATE TABLE routes_1 PARTITION OF routes DEFAULT
ALTER TABLE routes_1 ALTER name TYPE text COLLATE "POSIX"
ALTER TABLE routes_1 ALTER doubled DROP EXPRESSION
ALTER TABLE routes_1 ALTER CONSTRAINT routes_depot_fkey DEFERRABLE -- expect 42P16
CREATE UNIQUE INDEX routes_by_id ON routes (id)
ALTER TABLE routes ADD UNIQUE USING INDEX routes_by_id
CREATE TABLE tours (id int UNIQUE) PARTITION BY RANGE (id)
CREATE UNIQUE INDEX tours_by_id ON tours (id DESC)
ALTER TABLE tours DROP CONSTRAINT tours_id_key
CREATE TABLE tours_1 (id int) PARTITION BY RANGE (id)
CREATE TABLE tours_1_1 PARTITION OF tours_1 DEFAULT
CREATE UNIQUE INDEX tours_incomplete ON ONLY tours_1 (id DESC)
ALTER TABLE tours ATTACH PARTITION tours_1 DEFAULT
INSERT INTO tours VALUES (1), (1)
-- A NULL in any key belongs to the default partition, also within the range of another.
CREATE TABLE pairs (a int, b int) PARTITION BY RANGE (a, b)
CREATE TABLE pairs_1 PARTITION OF pairs FOR VALUES FROM (0, 0) TO (2, 3)
CREATE TABLE pairs_default PARTITION OF pairs DEFAULT
CREATE TABLE triples (a int, b int, c int) PARTITION BY RANGE (a, b, c)
CREATE TABLE triples_1 PARTITION OF triples FOR VALUES FROM (0, 0, 0) TO (2, 3, 0)
CREATE TABLE triples_default PARTITION OF triples DEFAULT
INSERT INTO pairs VALUES (1, NULL), (1, 1)
INSERT INTO triples VALUES (1, NULL, 5), (1, 1, NULL), (1, 1, 5)
SELECT * FROM pairs WHERE a = 1
SELECT * FROM pairs WHERE a IN (1, 7)
SELECT * FROM triples WHERE a = 1 AND b IS NULL AND c > 0
SELECT * FROM triples WHERE a = 1 AND b = 1
