CREATE TABLE parcels (id int PRIMARY KEY, depot text, weight numeric(6,2));
INSERT INTO parcels VALUES (1, 'FRA', 1.5), (2, 'AMS', 20), (3, 'FRA', NULL);
CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql STRICT AS 'SELECT add.a || b';
SELECT add(1), add(1, 2), add(b => 5, a => 1), add('x', 'y'), add('x', NULL), public.add(1);
SELECT add(1.5, 2);
SELECT add(c => 1);
SELECT add(a => 1, 2);
CREATE FUNCTION add(a int) RETURNS int LANGUAGE sql AS 'SELECT 0';
SELECT add(1);
DROP FUNCTION add;
DROP FUNCTION add(int);
CREATE FUNCTION add(int, int) RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 10) RETURNS bigint LANGUAGE sql AS 'SELECT 0';
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT true';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT id FROM absent';
CREATE FUNCTION broken() RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION lower(int) RETURNS int LANGUAGE sql AS 'SELECT $1 - 1';
SELECT lower(5), lower('AB');
CREATE FUNCTION total(label text, VARIADIC numbers numeric[]) RETURNS text LANGUAGE sql
  AS 'SELECT label || sum(n) FROM unnest(numbers) n';
SELECT total('a', 1, 2.5), total('b', VARIADIC ARRAY[3, 4]);
SELECT total('c');
CREATE FUNCTION pair(a anyelement, OUT same anyelement, OUT list anyarray) LANGUAGE sql
  AS 'SELECT a, ARRAY[a, a]';
SELECT pair(1), (pair('x'::text)).list, * FROM pair(2.5);
CREATE FUNCTION in_depot(text) RETURNS SETOF parcels LANGUAGE sql STABLE
  AS 'SELECT * FROM parcels WHERE depot = $1 ORDER BY id';
SELECT * FROM in_depot('FRA') WITH ORDINALITY;
SELECT in_depot('FRA'), (in_depot('AMS')).weight;
SELECT p.id, q.id FROM parcels p, in_depot(p.depot) q ORDER BY 1, 2;
CREATE FUNCTION counts() RETURNS TABLE (depot text, n bigint) LANGUAGE sql
  AS 'SELECT depot, count(*) FROM parcels GROUP BY 1 ORDER BY 1';
SELECT c.n, c FROM counts() c;
CREATE FUNCTION anything() RETURNS SETOF record LANGUAGE sql AS 'SELECT id, depot FROM parcels ORDER BY 1';
SELECT * FROM anything() AS t(a int, b text);
SELECT * FROM anything();
CREATE FUNCTION register(int) RETURNS bigint LANGUAGE sql
  AS 'INSERT INTO parcels (id) VALUES ($1); SELECT count(*) FROM parcels';
CREATE FUNCTION parcel_count() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM parcels';
SELECT register(id + 10), parcel_count() FROM parcels ORDER BY id;
SELECT register(1);
BEGIN READ ONLY;
SELECT register(99);
ROLLBACK;
CREATE FUNCTION twice(n int) RETURNS int RETURN n * 2;
CREATE FUNCTION heaviest() RETURNS int BEGIN ATOMIC SELECT 1; SELECT id FROM parcels ORDER BY weight DESC NULLS LAST; END;
SELECT twice(4), heaviest();
DROP TABLE parcels;
CREATE VIEW summary AS SELECT add(id) AS next, total(depot, 1, 2), d.weight FROM in_depot('FRA') d;
SELECT pg_get_viewdef('summary');
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 20) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + b';
ALTER FUNCTION add(int, int) RENAME TO plus;
ALTER TABLE parcels ADD note text;
TABLE summary;
DROP FUNCTION plus(int, int);
CREATE TABLE labels (id int DEFAULT plus(1) CHECK (plus(id) < 100), code int GENERATED ALWAYS AS (plus(id, 1)) STORED);
INSERT INTO labels DEFAULT VALUES RETURNING *;
INSERT INTO labels VALUES (90);
CREATE UNIQUE INDEX ON labels (plus(id, 5)) WHERE plus(id) > 0;
INSERT INTO labels VALUES (21);
INSERT INTO labels VALUES (21), (22) ON CONFLICT (plus(id, 5)) WHERE plus(id) > 0 DO NOTHING;
SELECT id FROM labels WHERE plus(id, 5) = 27 AND plus(id) > 0;
SET client_min_messages = warning;
DROP FUNCTION plus CASCADE;
SELECT * FROM labels ORDER BY id;
SELECT pg_get_functiondef(oid), oid::regprocedure::text, pg_get_function_identity_arguments(oid),
    pronargs, pronargdefaults, provariadic, proargmodes, proargnames, prorows, proacl
  FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND prosqlbody IS NULL ORDER BY 2;
SELECT routine_name::text, data_type::text, routine_body::text, is_deterministic::text
  FROM information_schema.routines WHERE routine_schema = 'public' ORDER BY 1;
CREATE ROLE courier;
CREATE FUNCTION identify() RETURNS text LANGUAGE sql SECURITY DEFINER SET work_mem = '7MB'
  AS $$SELECT (current_user = session_user) || current_setting('work_mem') || parcel_count()$$;
REVOKE EXECUTE ON FUNCTION twice FROM PUBLIC;
SET ROLE courier;
SELECT identify(), current_user::text, current_setting('work_mem') = '7MB';
SELECT parcel_count();
SELECT twice(1);
SELECT has_function_privilege('twice(int)', 'execute');
DROP FUNCTION identify;
RESET ROLE;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO courier;
DROP ROLE courier;
CREATE FUNCTION endless(int) RETURNS int LANGUAGE sql AS 'SELECT endless($1 + 1)';
SELECT endless(1);
CREATE FUNCTION widen(anycompatible, anycompatiblerange) RETURNS anycompatiblemultirange LANGUAGE sql AS 'SELECT multirange($2)';
SELECT widen(1, numrange(1, 2));
SELECT widen(1.5, int4range(1, 2));
CREATE FUNCTION guess_range(anyelement) RETURNS anyrange LANGUAGE sql AS 'SELECT $1';
CREATE TABLE calls (value int);
CREATE FUNCTION record_call(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING value';
SELECT (record_call(1), record_call(2), 0) < (1, 2, 1);
TABLE calls ORDER BY 1;
