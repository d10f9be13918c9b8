-- column_leaves_domain
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE t (id int PRIMARY KEY, quantity positive DEFAULT 5, total positive GENERATED ALWAYS AS (id * 10) STORED)
INSERT INTO t (id) VALUES (1)
ALTER TABLE t ALTER quantity TYPE int, ALTER total TYPE int
INSERT INTO t (id) VALUES (-1)
DROP DOMAIN positive CASCADE
INSERT INTO t (id) VALUES (2)
SELECT * FROM t

-- column_joins_domain
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE t (id int PRIMARY KEY, a int GENERATED ALWAYS AS (id - 10) STORED, b int DEFAULT 0)
ALTER TABLE t ALTER a TYPE positive, ALTER b TYPE positive
INSERT INTO t (id, b) VALUES (1, 1)
INSERT INTO t (id) VALUES (11)
INSERT INTO t (id, b) VALUES (11, 1)

-- replacement_keeps_domain
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE VIEW weights AS SELECT 1::positive AS weight
CREATE OR REPLACE VIEW weights AS SELECT -1 AS weight
CREATE OR REPLACE VIEW weights AS SELECT 2::positive AS weight
CREATE FUNCTION f(OUT a positive, OUT b int) LANGUAGE sql AS 'SELECT 1, 2'
CREATE OR REPLACE FUNCTION f(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT -1, 2'

-- every_stored_value_is_checked
CREATE DOMAIN grams AS int NOT NULL CHECK (VALUE > 0)
CREATE TABLE t (id int PRIMARY KEY, weight grams, weights grams[])
INSERT INTO t VALUES (1, 1, '{1}'), (2, 2, '{2}')
CREATE FUNCTION choose(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $2'
UPDATE t SET weight = v.weight FROM (VALUES (1, 5::grams), (2, -5)) v (id, weight) WHERE t.id = v.id
MERGE INTO t USING (VALUES (3, 5::grams), (4, NULL)) v (id, weight) ON t.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, v.weight)
INSERT INTO t SELECT * FROM (VALUES (3, 5::grams), (4, -5)) v
INSERT INTO t SELECT 3, 5::grams UNION ALL SELECT 4, -5
INSERT INTO t WITH v AS (VALUES (3, 5::grams), (4, -5)) TABLE v
INSERT INTO t SELECT id + 2, weight FROM t FULL JOIN (SELECT 9 AS id, -5 AS weight) u USING (id, weight)
INSERT INTO t WITH RECURSIVE r (id, n) AS (SELECT 3, 1::grams UNION SELECT 4, n - 1 FROM r WHERE id = 3) TABLE r -- expect 23514
WITH RECURSIVE r (n) AS (SELECT 1::grams UNION SELECT n::grams - 1 FROM r WHERE n > -1) TABLE r -- expect 23514
UPDATE t SET weight = nullif(weight, 1)
UPDATE t SET weight = CASE WHEN id = 1 THEN weight ELSE -1 END
UPDATE t SET weight = least(weight, -1)
UPDATE t SET weight = choose(weight::int, -1)
UPDATE t SET weight = (SELECT lag(weight, 1, -1) OVER () FROM t LIMIT 1)
UPDATE t SET weight = (ARRAY[weight, -1])[2]
UPDATE t SET (id, weight) = (SELECT t.id, n FROM (VALUES (5::grams), (-5)) v (n) ORDER BY n LIMIT 1)
UPDATE t SET weights[1] = -1
UPDATE t SET weights = array_append(weights, -1)
UPDATE t SET weights = weights || ARRAY[-1]
UPDATE t SET weights = array_replace(weights, 1, -1)
UPDATE t SET weights = ARRAY[weight, -1]
UPDATE t SET weights = ARRAY(VALUES (5::grams), (-5))
DO $$ DECLARE w grams = 1; BEGIN FOR w IN VALUES (5::grams), (-5) LOOP END LOOP; END $$
CREATE TABLE u AS SELECT nullif(weight, 1) FROM t
SELECT pg_typeof("nullif") FROM u
SELECT * FROM t

-- cast_finds_value_that_violates_new_check
CREATE DOMAIN grams AS int
CREATE TABLE t (weight grams)
INSERT INTO t VALUES (-1)
ALTER DOMAIN grams ADD CHECK (VALUE > 0) NOT VALID
SELECT weight::int::grams FROM t
SELECT weight::grams FROM t

-- default_through_view
CREATE DOMAIN status AS text NOT NULL DEFAULT 'new'
CREATE DOMAIN code AS text NOT NULL
CREATE TABLE t (id int PRIMARY KEY, status status, code code, note text DEFAULT 'x')
CREATE VIEW v AS SELECT note, code, status FROM t
INSERT INTO t VALUES (1, 'sent', 'a')
UPDATE v SET status = DEFAULT, note = DEFAULT
UPDATE v SET code = DEFAULT
SELECT * FROM t

-- identity_has_no_domain
CREATE DOMAIN big_id AS bigint
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY)
ALTER TABLE t ALTER id TYPE big_id
ALTER TABLE t ALTER id RESTART WITH 10
CREATE TABLE u (id big_id GENERATED ALWAYS AS IDENTITY)
CREATE SEQUENCE counter AS big_id

-- default_of_new_column_needs_rows
CREATE DOMAIN p AS int CHECK (VALUE > 0)
CREATE TABLE t (a int)
ALTER TABLE t ADD b p DEFAULT 0
INSERT INTO t VALUES (1)

-- domain_with_length
CREATE DOMAIN d AS varchar(3) CHECK (VALUE <> 'x')
CREATE TABLE t (a d PRIMARY KEY, b d[])
INSERT INTO t VALUES ('a', '{a}')
CREATE TABLE c (a d REFERENCES t ON UPDATE CASCADE)
CREATE TABLE p (a varchar PRIMARY KEY)
CREATE TABLE c2 (a d REFERENCES p ON UPDATE CASCADE)
INSERT INTO p VALUES ('a')
INSERT INTO c2 VALUES ('a')
UPDATE p SET a = 'x'
UPDATE p SET a = 'long'
SELECT a, count(*) FROM t JOIN (SELECT 'a'::varchar(3) AS a) u USING (a) GROUP BY a
SELECT t.a FROM t JOIN (SELECT 'a'::varchar(3) AS a) u USING (a) GROUP BY a
SELECT a FROM t LEFT JOIN (SELECT 'a'::varchar(3) AS a) u USING (a) GROUP BY t.a
SELECT a::varchar(3) FROM t GROUP BY a
SELECT DISTINCT a::varchar(3) FROM t ORDER BY a::varchar(3)
INSERT INTO t VALUES ('a') ON CONFLICT (a) DO UPDATE SET a = excluded.a || 'bcd'
ALTER TABLE t ALTER b TYPE varchar(3)[]
UPDATE t SET b = '{x}'
ALTER TABLE t ALTER b TYPE d[]

-- joins_cascades_and_routines
CREATE DOMAIN d AS int CHECK (VALUE > 0)
CREATE TABLE t (a d PRIMARY KEY, b int)
CREATE TABLE u (a int PRIMARY KEY, c int)
INSERT INTO t VALUES (1, 1)
INSERT INTO u VALUES (1, 1)
SELECT a, b FROM t JOIN u USING (a) GROUP BY t.a
SELECT a, b FROM t LEFT JOIN u USING (a) GROUP BY t.a
SELECT a, c FROM t JOIN u USING (a) GROUP BY a
SELECT pg_typeof(a) FROM t LEFT JOIN u USING (a)
CREATE TABLE c (a d REFERENCES u ON UPDATE CASCADE)
INSERT INTO c VALUES (1)
UPDATE u SET a = -1
CREATE VIEW v AS SELECT a::int AS a, b FROM t
UPDATE v SET a = -1
CREATE VIEW w AS SELECT a::d AS a, c FROM u
CREATE FUNCTION tr() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT -1, 2 INTO r; RETURN r; END'
CREATE TRIGGER tr BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tr()
INSERT INTO t VALUES (5, 5) -- expect 23514
CREATE FUNCTION sd() RETURNS SETOF d LANGUAGE sql AS 'VALUES (1::public.d), (-1)'
SELECT sd() -- expect 23514

-- recursive_path_of_domain_keys
CREATE DOMAIN depot_id AS int CHECK (VALUE > 0)
CREATE TABLE depots (id depot_id PRIMARY KEY, parent depot_id)
INSERT INTO depots VALUES (1, NULL), (2, 1), (3, 2)
CREATE VIEW paths AS WITH RECURSIVE r AS (
  SELECT id, ARRAY[id] AS a, ARRAY[id] AS b, ARRAY[id] AS c FROM depots WHERE parent IS NULL
  UNION ALL SELECT d.id, a || d.id, array_append(b, d.id), c || ARRAY[d.id] FROM depots d JOIN r ON d.parent = r.id)
  SELECT id::int, a::text, b::text, c::text FROM r
TABLE paths
CREATE FUNCTION format_id(depot_id) RETURNS text LANGUAGE sql RETURN 'depot'
CREATE FUNCTION format_id(int) RETURNS text LANGUAGE sql RETURN 'integer'
WITH RECURSIVE r AS (
  SELECT id, ARRAY[id] AS path, format_id(id) AS label FROM depots WHERE parent IS NULL
  UNION ALL SELECT d.id, path || d.id, format_id(r.id) FROM depots d JOIN r ON d.parent = r.id)
  SELECT label FROM r
