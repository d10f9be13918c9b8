-- literal_and_row_follow_their_type
CREATE TYPE size AS (width int, height int)
CREATE TYPE crate AS (size size, label text)
CREATE TABLE boxes (id int, a int DEFAULT ('(30,80)'::size).height, b int DEFAULT (ROW(30, 81)::size).height)
CREATE DOMAIN length AS int DEFAULT ('(30,82)'::size).height CHECK (VALUE <> (ROW(1, 2)::size).height)
ALTER TABLE boxes ADD c length
CREATE FUNCTION describe(s size DEFAULT '(3,4)') RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(s)'
CREATE VIEW samples AS SELECT ROW(1, 2)::size AS a, '{"(3,4)"}'::size[] AS b, '("(5,6)",x)'::crate AS c, describe()
ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int
INSERT INTO boxes (id) VALUES (1) RETURNING *
INSERT INTO boxes (c) VALUES (2)
SELECT * FROM samples
ALTER TYPE size RENAME ATTRIBUTE height TO length
SELECT to_jsonb(a), to_jsonb(b), to_jsonb(c), describe FROM samples

-- row_follows_retyped_field
CREATE TYPE size AS (width int, height int)
CREATE VIEW samples AS SELECT ROW(1, 2)::size AS a, '(3,4)'::size AS b
ALTER TYPE size ALTER ATTRIBUTE width TYPE text
SELECT to_jsonb(a), to_jsonb(b) FROM samples -- expect {"width": "1", "height": 2}|{"width": "3", "height": 4}
ALTER TYPE size ALTER ATTRIBUTE height TYPE uuid -- expect 0A000

-- cast_of_other_record_prevents_change
CREATE TYPE size AS (width int, height int)
CREATE VIEW sizes AS SELECT (s::size).height FROM (SELECT 1, 2 AS b) s
ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int -- expect 0A000
SELECT * FROM sizes

-- row_in_check_and_index_survives_add_column
CREATE TABLE sizes (width int, height int)
CREATE FUNCTION is_upright(sizes) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1.width < $1.height'
CREATE TABLE t (width int, height int, CHECK (is_upright(ROW(width, height))))
CREATE UNIQUE INDEX ON t ((ROW(width, height)::sizes))
INSERT INTO t VALUES (1, 2)
INSERT INTO sizes VALUES (1, 2)
ALTER TABLE sizes ADD depth int
ALTER TABLE sizes ADD weight float8 DEFAULT random() * 0 -- expect 00000
INSERT INTO t VALUES (3, 4)
INSERT INTO t VALUES (4, 3)
INSERT INTO t VALUES (1, 2)

-- row_follows_online_add_column
CREATE TABLE sizes (width int, height int)
INSERT INTO sizes VALUES (1, 2)
CREATE VIEW samples AS SELECT ROW(1, 2)::sizes AS a, '(3,4)'::sizes AS b
ALTER TABLE sizes DROP width
ALTER TABLE sizes ADD weight float8 DEFAULT random() * 0
SELECT * FROM samples

-- literal_keeps_enum_label_and_instant
CREATE TYPE status AS ENUM ('open', 'paid')
CREATE TYPE event AS (status status, at timestamptz)
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE t (first_event event DEFAULT '(open,"2020-01-01 09:00")')
SET TimeZone = 'UTC'
ALTER TYPE status RENAME VALUE 'open' TO 'new'
ALTER TYPE status RENAME VALUE 'paid' TO 'open'
INSERT INTO t DEFAULT VALUES RETURNING *

-- literal_is_immutable
CREATE TYPE address AS (street text, apartment int)
CREATE TABLE t (id int, address address, is_depot bool GENERATED ALWAYS AS (address = '(Elm,7)'::address) STORED)
CREATE UNIQUE INDEX ON t (id) WHERE address <> '(Elm,7)'::address
INSERT INTO t VALUES (1, '(Elm,7)'), (1, '(Oak,1)') RETURNING *
INSERT INTO t VALUES (1, '(Oak,2)')

-- index_over_row_is_rebuilt
CREATE TYPE pair AS (a int, b int)
CREATE FUNCTION make_pair(a int) RETURNS pair IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r public.pair; BEGIN r.a = a; RETURN r; END'
CREATE TABLE t (a int, b int)
CREATE TABLE u (a int, b int)
CREATE UNIQUE INDEX ON t (make_pair(a))
CREATE UNIQUE INDEX ON u ((u.*))
INSERT INTO t SELECT g, g FROM generate_series(1, 1000) g
INSERT INTO u TABLE t
ALTER TYPE pair ADD ATTRIBUTE note text
ALTER TABLE u ADD note text
DELETE FROM t WHERE a = 2
DELETE FROM u WHERE a = 2
SELECT a FROM t ORDER BY make_pair(a) LIMIT 2
SELECT a FROM u ORDER BY u.* LIMIT 2
INSERT INTO t VALUES (1, 1)
INSERT INTO u VALUES (1, 1)
ALTER TYPE pair DROP ATTRIBUTE b
ALTER TABLE u DROP b
ALTER TABLE u ADD weight float8 DEFAULT random() * 0
INSERT INTO t VALUES (1, 1)
INSERT INTO u VALUES (1) -- expect 23505
ALTER TABLE u DROP a -- expect 23505

-- trigger_on_whole_row_survives
CREATE TABLE t (id int PRIMARY KEY, status int, note text, legacy int, code int)
CREATE TABLE audit (status int)
CREATE FUNCTION log_status() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.status); RETURN NULL; END'
CREATE TRIGGER log_status AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.id > 0) EXECUTE FUNCTION log_status()
INSERT INTO t VALUES (1, 1)
ALTER TABLE t DROP note CASCADE
ALTER TABLE t DROP legacy
ALTER TABLE t ALTER code TYPE text
ALTER TABLE t DROP id
ALTER TABLE t ALTER id TYPE bigint
UPDATE t SET status = 2
UPDATE t SET status = 2
SELECT * FROM audit

-- view_of_function_follows_row_type
CREATE TYPE color AS ENUM ('red')
CREATE TABLE t (a int, b int, c int, color color)
INSERT INTO t VALUES (1, 2, 3)
CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM public.t'
CREATE VIEW one_column AS SELECT c FROM list_rows()
CREATE VIEW populated AS SELECT c FROM jsonb_populate_record(NULL::t, '{"c": 3}')
CREATE VIEW documents AS SELECT to_jsonb(x), x FROM list_rows() x
CREATE VIEW numbered AS SELECT r, n FROM (list_rows() WITH ORDINALITY x (p, q, r, s, o) CROSS JOIN (SELECT 20 AS n) y) j (d, e)
CREATE VIEW two_calls AS SELECT c, g, ordinality FROM ROWS FROM (list_rows(), generate_series(7, 7)) WITH ORDINALITY x (a, b, c, color, g)
ALTER TABLE t DROP c
ALTER TABLE t ALTER c TYPE text
ALTER TABLE t DROP a
DROP TYPE color CASCADE
ALTER TABLE t ADD g int DEFAULT 4
ALTER TABLE t RENAME b TO id
SELECT * FROM one_column, populated, documents, numbered, two_calls
ALTER TABLE t ALTER id TYPE text
SELECT * FROM documents -- expect {"c": 3, "g": 4, "id": "2"}|(2,3,4)

-- other_table_depends_on_field
CREATE TYPE label AS (code int, weight int, token uuid, city text, note text)
CREATE FUNCTION parse_label(jsonb) RETURNS label IMMUTABLE LANGUAGE sql AS 'SELECT jsonb_populate_record(NULL::public.label, $1)'
CREATE TABLE t (document jsonb CHECK ((parse_label(document)).weight > 0), city text GENERATED ALWAYS AS ((parse_label(document)).city) STORED)
CREATE INDEX ON t (((parse_label(document)).token::text))
INSERT INTO t VALUES ('{"weight": 1, "city": "Oslo"}')
ALTER TYPE label DROP ATTRIBUTE weight
ALTER TYPE label DROP ATTRIBUTE token
ALTER TYPE label ALTER ATTRIBUTE city TYPE uuid
ALTER TYPE label ALTER ATTRIBUTE weight TYPE text -- expect 0A000
ALTER TYPE label ALTER ATTRIBUTE token TYPE text -- expect 0A000
ALTER TYPE label DROP ATTRIBUTE code
INSERT INTO t VALUES ('{"weight": -5}')
ALTER TYPE label DROP ATTRIBUTE weight CASCADE, DROP ATTRIBUTE token CASCADE
INSERT INTO t VALUES ('{"weight": -5, "city": "Bergen"}')
SELECT *, (SELECT count(*) FROM pg_indexes WHERE tablename = 't') FROM t

-- stored_row_type_cannot_change
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE t (id int PRIMARY KEY, secret text)
CREATE TABLE history (old_row t)
INSERT INTO t VALUES (1)
INSERT INTO history VALUES ('(-1,abc)')
ALTER TABLE t DROP secret, ADD secret text -- expect 0A000
ALTER TABLE t ALTER id TYPE positive
ALTER TABLE t ALTER secret SET DEFAULT 'a'

-- attributes_are_dropped_first
CREATE TYPE pair AS (a int, b int)
ALTER TYPE pair ADD ATTRIBUTE a text, DROP ATTRIBUTE a
SELECT to_jsonb('(1,2)'::pair)

-- stored_row_has_field_names_of_its_type
CREATE TYPE size AS (width int, height int)
CREATE TABLE t (size size)
INSERT INTO t SELECT x FROM unnest(ARRAY[ROW(1, 2)::size]) x (height, w)
CREATE TABLE u AS SELECT array_agg(x) AS sizes FROM unnest(ARRAY[ROW(1, 2)::size]) x (w, h)
SELECT to_jsonb(size), to_jsonb(sizes) FROM t, u

-- field_assignments_are_evaluated_once
CREATE TYPE size AS (width int, height int, depth int)
CREATE TYPE parcel AS (a int, b int, c int, d int, e int, f int, g int, h int, size size)
CREATE TABLE t (id int, p parcel)
INSERT INTO t VALUES (1, NULL), (2, '(1,1,1,1,1,1,1,1,"(1,1,1)")')
CREATE TABLE events (id int)
CREATE FUNCTION add_event() RETURNS int LANGUAGE sql AS 'INSERT INTO public.events VALUES (7) RETURNING id'
UPDATE t SET p.a = add_event(), p.size.width = add_event(), p.b = 2, p.c = id, p.d = (SELECT id + 4),
  p.e = (p).a, p.f = nullif(id + 1, 2), p.size.height = 8, p.g = 9 RETURNING *
SELECT count(*) FROM events

-- json_object_fills_composite_column
CREATE TYPE address AS (street text, apartment int)
SELECT * FROM jsonb_to_recordset('[{"a": {"street": "Elm"}}, {"a": "(Oak,7)"}, {"a": null}, {}]') r (a address)
SELECT * FROM json_to_record('{"a": {"apartment": 7}}') r (a address)

-- cascade_drops_key_and_indexed_function
CREATE DOMAIN s.key AS int
CREATE TYPE s.pair AS (a int, b int)
CREATE FUNCTION s.negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1'
CREATE TABLE t (id s.key PRIMARY KEY, amount int, other s.key DEFAULT 1)
CREATE INDEX ON t (s.negate(amount))
CREATE INDEX ON t (((ROW(amount, 1)::s.pair).a))
INSERT INTO t VALUES (1, 2)
DROP SCHEMA s CASCADE
SELECT * FROM t

-- cascade_drops_key_of_row_type
CREATE TYPE pair AS (a int, b int)
CREATE TABLE t (id pair PRIMARY KEY, amount int)
CREATE INDEX ON t (((ROW(amount, 1)::pair).a))
INSERT INTO t VALUES ('(1,2)', 2)
DROP TYPE pair CASCADE
SELECT * FROM t

-- table_with_pending_trigger_cannot_be_dropped
CREATE TABLE staging (id int)
CREATE FUNCTION publish() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE CONSTRAINT TRIGGER publish AFTER INSERT ON staging INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION publish()
INSERT INTO staging VALUES (1); DROP TABLE staging

-- statistics_of_row_index_follow_retyped_field
CREATE TYPE pair AS (a int, b int)
CREATE FUNCTION mk(a int) RETURNS pair IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r public.pair; BEGIN r.a = a; RETURN r; END'
CREATE TABLE t (a int)
INSERT INTO t SELECT generate_series(1, 3000)
CREATE INDEX ON t ((ROW(a, a)::pair))
ANALYZE t
SELECT count(*) FROM t WHERE ROW(a,a)::pair < ROW(5,5)::pair
ALTER TYPE pair ALTER ATTRIBUTE a TYPE numeric -- expect 00000
SELECT count(*) FROM t WHERE ROW(a,a)::pair < ROW(5,5)::pair -- expect 4
ALTER TYPE pair ALTER ATTRIBUTE a TYPE text -- expect 00000
SELECT count(*) FROM t WHERE ROW(a,a)::pair = ROW(repeat('a', 100),5)::pair -- expect 0

-- domain_over_composite_type
CREATE TYPE pair AS (a int, b int, c int)
CREATE DOMAIN dp AS pair DEFAULT ROW(1,2,3) CHECK ((VALUE).b > 0)
CREATE FUNCTION f() RETURNS dp LANGUAGE sql AS 'SELECT jsonb_populate_record(NULL::public.pair, ''{"b": 2, "c": 3}'')::public.dp'
CREATE VIEW v AS SELECT c, to_jsonb(x), '(1,2,3)'::dp AS l, '{"(1,2,3)"}'::dp[] AS m FROM f() x
ALTER TYPE pair DROP ATTRIBUTE b
ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE d int
TABLE v
CREATE TABLE t (id int, x dp)
INSERT INTO t VALUES (1) RETURNING *

-- view_of_function_in_other_clauses
CREATE TABLE t (a int, b int, c int)
INSERT INTO t VALUES (1,2,3), (1,2,3)
CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'
CREATE VIEW v AS SELECT x, count(*) FROM f() x GROUP BY x
CREATE VIEW v2 AS SELECT 1 AS one, to_jsonb(x) FROM (SELECT 1) o LEFT JOIN f() x ON false
CREATE VIEW v3 AS SELECT (SELECT max(c) + y.b FROM f()) FROM f() y WHERE c BETWEEN (SELECT min(c) FROM f()) AND 5
CREATE VIEW v4 AS SELECT c FROM f() JOIN t USING (c)
CREATE VIEW v5 AS WITH w AS (SELECT x FROM f() x) SELECT (x).c FROM w
CREATE VIEW v6 AS SELECT count(x), count(x.*) AS n FROM f() x
ALTER TABLE t DROP a
TABLE v
TABLE v2
TABLE v3
TABLE v4
TABLE v5
TABLE v6
ALTER TABLE t DROP b

-- row_type_of_replaced_view
CREATE VIEW b AS SELECT 1 AS a, 2 AS b
CREATE VIEW v AS SELECT ROW(1,2)::b AS r, '(1,2)'::b AS l
CREATE OR REPLACE VIEW b AS SELECT 1 AS a, 2 AS b, 3 AS c
TABLE v

-- check_constructs_row_of_its_own_table
CREATE TABLE t (a int, b int, c int)
CREATE FUNCTION g(t) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.c'
ALTER TABLE t ADD CHECK (g(ROW(1, b, c)) > 0)
INSERT INTO t VALUES (1,2,3)
ALTER TABLE t DROP a, ADD d int, ALTER b TYPE bigint, ADD CHECK (g(ROW(b, c, d)) < 10) -- expect 00000
INSERT INTO t VALUES (1,-1,3) -- expect 23514
INSERT INTO t VALUES (-1,11,3) -- expect 23514
INSERT INTO t VALUES (-1,1,30) -- expect 00000

-- function_of_whole_row
CREATE TABLE t (a int, b int, c int)
CREATE FUNCTION g(t) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.c'
ALTER TABLE t ADD CHECK (g(t) > 0)
CREATE INDEX ON t (g(t))
INSERT INTO t VALUES (1,2,3)
ALTER TABLE t ALTER a TYPE text
ALTER TABLE t ALTER b TYPE numeric USING b + g(t)
ALTER TABLE t DROP a
SELECT * FROM t WHERE g(t) = 3

-- check_of_whole_row_beside_online_rewrite
CREATE TABLE t (a int, b int, c int)
CREATE FUNCTION g(t) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r public.t = $1; BEGIN RETURN r.c; END'
ALTER TABLE t ADD CHECK (g(t) > 0)
INSERT INTO t VALUES (1,2,3)
ALTER TABLE t ADD z float8 DEFAULT random() * 0
ALTER TABLE t ALTER z TYPE text
ALTER TABLE t ALTER a TYPE uuid USING NULL
TABLE t

-- row_in_trigger_condition
CREATE TABLE t (a int, b int)
CREATE TYPE p AS (x int, y int)
CREATE FUNCTION k() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER k BEFORE INSERT ON t FOR EACH ROW WHEN (to_jsonb(ROW(NEW.a, NEW.b)::p) ->> 'y' = '2') EXECUTE FUNCTION k()
ALTER TYPE p DROP ATTRIBUTE x, ADD ATTRIBUTE z int
INSERT INTO t VALUES (1,2), (2,1) RETURNING *

-- row_in_generated_column
CREATE TYPE p AS (x int, y int)
CREATE TABLE t (a int, b int GENERATED ALWAYS AS ((ROW(1, a)::p).y) STORED)
INSERT INTO t VALUES (5)
ALTER TYPE p DROP ATTRIBUTE x
INSERT INTO t VALUES (6) RETURNING *
ALTER TABLE t ALTER a TYPE bigint
ALTER TYPE p DROP ATTRIBUTE y CASCADE
TABLE t

-- default_keeps_its_function_when_retyped
CREATE FUNCTION fee(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'
CREATE TABLE t (id int, amount int DEFAULT fee(5), total int GENERATED ALWAYS AS (fee(id)) STORED)
CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'
ALTER TABLE t ALTER amount TYPE bigint, ALTER total TYPE bigint
INSERT INTO t VALUES (1) RETURNING *
ALTER TABLE t ALTER amount TYPE uuid USING NULL
DROP FUNCTION fee(int)

-- standard_body_follows_online_add_column
CREATE TABLE sizes (width int, height int)
INSERT INTO sizes VALUES (1, 2)
CREATE FUNCTION from_literal() RETURNS jsonb RETURN to_jsonb('(3,4)'::sizes)
CREATE FUNCTION from_row() RETURNS jsonb RETURN to_jsonb(ROW(5, 6)::sizes)
ALTER TABLE sizes ADD weight float8 DEFAULT random() * 0
SELECT from_literal(), from_row()
ALTER TABLE sizes DROP width -- expect 2BP01

-- standard_body_needs_only_named_columns_of_function
CREATE TABLE t (a int, b int, c int, d int)
INSERT INTO t VALUES (1, 2, 3, 4)
CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'
CREATE FUNCTION get_c() RETURNS int RETURN (SELECT c FROM list_rows())
CREATE FUNCTION get_row() RETURNS jsonb RETURN (SELECT to_jsonb(x) FROM list_rows() x)
ALTER TABLE t DROP c
ALTER TABLE t DROP a CASCADE
ALTER TABLE t ALTER d TYPE bigint
ALTER TABLE t ADD e int
SELECT get_c(), get_row()

-- literal_checks_new_domain_when_it_is_used
CREATE DOMAIN required AS int NOT NULL
CREATE DOMAIN small AS int CHECK (VALUE < 2)
CREATE TABLE t (a int, b int)
CREATE TYPE pair AS (a int, b int)
CREATE VIEW v AS SELECT '(1,2)'::t
CREATE VIEW w AS SELECT '(1,2)'::pair
ALTER TABLE t ADD c required DEFAULT 1
TABLE v -- expect 23502
ALTER TYPE pair ALTER ATTRIBUTE a TYPE small
TABLE w -- expect (1,2)
ALTER TYPE pair ALTER ATTRIBUTE b TYPE small
TABLE w -- expect 23514
CREATE VIEW nested AS SELECT '{"(1,1)"}'::pair[]
ALTER TYPE pair ADD ATTRIBUTE c required -- expect 0A000
DROP VIEW v, w

-- dropped_foreign_key_is_not_checked
CREATE TABLE parents (id int PRIMARY KEY)
INSERT INTO parents VALUES (1)
CREATE TABLE children (id int REFERENCES parents INITIALLY DEFERRED)
CREATE TABLE others (id int REFERENCES parents INITIALLY DEFERRED)
INSERT INTO children VALUES (1)
DELETE FROM parents; DROP TABLE children
INSERT INTO others VALUES (7); DROP TABLE parents CASCADE
