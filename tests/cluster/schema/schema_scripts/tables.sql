-- Keys, NOT NULL and CHECK
CREATE TABLE a (id int PRIMARY KEY, u text UNIQUE, n int NOT NULL DEFAULT 7 CHECK (n > 0), CHECK (id < n * 100));
CREATE TABLE a (id int);
CREATE TABLE IF NOT EXISTS a (id int);
INSERT INTO a (id, u) VALUES (1, 'x'), (2, NULL), (3, NULL);
INSERT INTO a VALUES (1, 'y', 1);
INSERT INTO a VALUES (4, 'x', 1);
INSERT INTO a VALUES (4, 'y', NULL);
INSERT INTO a VALUES (4, 'y', 0);
INSERT INTO a VALUES (400, 'y', 1);
INSERT INTO a VALUES (5, 'z', 1), (6, 'z', 1);
UPDATE a SET id = 2 WHERE id = 1;
UPDATE a SET id = id + 10;
UPDATE a SET u = 'x' WHERE id = 12;
SELECT * FROM a WHERE u = 'x';
SELECT id FROM a WHERE u IS NULL;
INSERT INTO a VALUES (20, 'x', 2) ON CONFLICT (u) DO UPDATE SET n = a.n + excluded.n RETURNING *;
INSERT INTO a VALUES (11, 'q', 2) ON CONFLICT (u) DO NOTHING;
INSERT INTO a VALUES (11, 'q', 2), (21, 'x', 1), (22, 'r', 1), (22, 's', 1) ON CONFLICT DO NOTHING;
INSERT INTO a VALUES (30, 'k', 1), (30, 'l', 1) ON CONFLICT (id) DO UPDATE SET n = 3;
DELETE FROM a WHERE u = 'x';
SELECT * FROM a;
-- Invalid definitions
CREATE TABLE e (a int, a int);
CREATE TABLE e (a int PRIMARY KEY, b int PRIMARY KEY);
CREATE TABLE e (a int, PRIMARY KEY (b));
CREATE TABLE e (a int, UNIQUE (a, a));
CREATE TABLE e (a missing_type);
CREATE TABLE e (a int DEFAULT 'x');
CREATE TABLE e (a int DEFAULT now());
CREATE TABLE e (a int, b int DEFAULT a);
CREATE TABLE e (a int DEFAULT (SELECT 1));
CREATE TABLE e (a int CHECK (a));
CREATE TABLE e (a int CHECK (sum(a) > 0));
CREATE TABLE e (a int NULL NOT NULL);
CREATE TABLE e (a json PRIMARY KEY);
CREATE TABLE e (a int CONSTRAINT c CHECK (a > 0), CONSTRAINT c CHECK (a > 1));
CREATE TABLE e (a int CONSTRAINT a_pkey PRIMARY KEY);
CREATE TABLE e (xmin int);
CREATE TABLE e (a int) WITH (unknown_option = 1);
CREATE TABLE missing.e (a int);
CREATE TABLE pg_catalog.e (a int);
CREATE TEMP TABLE public.e (a int);
CREATE TABLE e (a int) PARTITION BY RANGE (a); -- expect 0A000
CREATE TABLE e (a int UNIQUE DEFERRABLE); -- expect 0A000
CREATE TABLE e (a text COLLATE "en_US"); -- expect 0A000
CREATE TRIGGER t BEFORE INSERT ON a EXECUTE FUNCTION f();
CREATE INDEX ON a USING gin (u); -- expect 0A000
-- Keys whose encoding drops detail
CREATE TABLE k (n numeric, c char(4), f float8, i interval, v text, PRIMARY KEY (n, c, f, i));
INSERT INTO k VALUES (1.50, 'a', '-0', '1 day', 'first');
INSERT INTO k VALUES (1.5, 'a ', 0, '24 hours', 'second');
UPDATE k SET n = 1.500;
SELECT * FROM k WHERE n = 1.5;
-- No primary key, no columns
CREATE TABLE h (a int, b text);
INSERT INTO h SELECT i % 3, 'same' FROM generate_series(1, 9) i;
UPDATE h SET a = a + 1;
DELETE FROM h WHERE a = 2;
SELECT * FROM h;
CREATE TABLE z ();
INSERT INTO z DEFAULT VALUES;
SELECT count(*) FROM z;
-- Indexes
CREATE TABLE x (id int PRIMARY KEY, a int, b text);
INSERT INTO x SELECT i, nullif(i % 5, 0), 'Row' || i FROM generate_series(1, 600) i;
CREATE INDEX ON x (a DESC, b);
CREATE INDEX ON x (a NULLS FIRST);
CREATE UNIQUE INDEX ON x (lower(b));
CREATE UNIQUE INDEX x_a ON x (a);
CREATE UNIQUE INDEX x_partial ON x (a) WHERE id < 5;
CREATE UNIQUE INDEX x_nulls ON x (a) NULLS NOT DISTINCT WHERE id % 5 = 0;
CREATE INDEX CONCURRENTLY ON x ((a + 1), (id * 2));
CREATE INDEX ON x ((1 / (id - 300)));
CREATE INDEX ON x (random());
CREATE INDEX ON x (missing);
CREATE INDEX IF NOT EXISTS x_partial ON x (b);
SELECT indexname FROM pg_indexes WHERE tablename = 'x';
INSERT INTO x VALUES (601, 1, 'ROW7');
INSERT INTO x VALUES (0, 1, 'zero');
UPDATE x SET id = -id WHERE id = 6;
UPDATE x SET a = 9, b = 'moved' WHERE id = 3;
SELECT id FROM x WHERE a > 2 AND a <= 9 ORDER BY a DESC, b LIMIT 4;
SELECT count(*) FROM x WHERE a < 2;
SELECT count(*) FROM x WHERE a IS NULL;
SELECT id FROM x WHERE lower(b) = 'moved';
DROP INDEX x_pkey;
DROP INDEX x;
DROP TABLE x_partial;
DROP INDEX x_partial, x_lower_idx;
DROP INDEX x_partial;
DROP INDEX IF EXISTS x_partial;
-- Operator precedence survives storage
CREATE TABLE p (a int, b int, f bool, CHECK (((a - (b - 1)) * 2)::text <> '4'), CHECK (((a > 9) OR f) IS NOT TRUE),
  CHECK (NOT (a = 5 AND b = 5)), CHECK ((a IN (7, 8)) = (b BETWEEN 7 AND 8)), CHECK (-(-a) > (-1)::int),
  CHECK ((ARRAY[a, b])[2] <> 6), CHECK (CASE WHEN a = 4 THEN b IS DISTINCT FROM 4 ELSE true END));
INSERT INTO p VALUES (2, 1, false);
INSERT INTO p VALUES (1, 1, true);
INSERT INTO p VALUES (5, 5, false);
INSERT INTO p VALUES (7, 1, false);
INSERT INTO p VALUES (1, 6, false);
INSERT INTO p VALUES (4, 4, false);
INSERT INTO p VALUES (1, 1, false);
-- Generated columns, LIKE and AS
CREATE TABLE g (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a int DEFAULT 2 CHECK (a > 0) UNIQUE, d int GENERATED ALWAYS AS (a * 2) STORED);
CREATE TABLE e (a int, b float8 GENERATED ALWAYS AS (random()) STORED);
CREATE TABLE e (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED);
CREATE TABLE l (extra text, LIKE g INCLUDING ALL);
INSERT INTO l DEFAULT VALUES RETURNING *;
INSERT INTO l DEFAULT VALUES;
INSERT INTO l (a) VALUES (0);
CREATE TABLE c (first) AS SELECT id, b::varchar(9) FROM x WHERE id < 3;
SELECT * INTO c2 FROM c;
CREATE TABLE c3 AS TABLE c WITH NO DATA;
SELECT * FROM c2;
-- Transactions
BEGIN;
CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t VALUES (1);
SAVEPOINT s;
TRUNCATE t, h;
CREATE INDEX ON h (a);
INSERT INTO h VALUES (5, 'new');
SELECT * FROM h WHERE a = 5;
DROP TABLE t;
ROLLBACK TO s;
SELECT * FROM t;
COMMIT;
SELECT count(*) FROM h;
BEGIN;
DROP TABLE t;
CREATE TABLE t (other text);
ROLLBACK;
SELECT * FROM t;
BEGIN;
CREATE INDEX CONCURRENTLY ON t (id);
ROLLBACK;
BEGIN READ ONLY;
DROP TABLE t;
ROLLBACK;
TRUNCATE x;
SELECT count(*) FROM x WHERE a = 1;
VACUUM ANALYZE x;
ANALYZE missing;
LOCK TABLE x;
DROP TABLE x, missing;
DROP TABLE IF EXISTS x, missing;
