-- Statements that PostgreSQL refuses, each beside one that it accepts.
CREATE TABLE plain (id int, note text COMPRESSION pglz) WITH (fillfactor = 10, autovacuum_enabled)
CREATE TABLE sparse (id int) WITH (fillfactor = 2)
CREATE TABLE sparse (id int) WITH (fillfactor = 'many')
CREATE TABLE sparse (id int) WITH (autovacuum_enabled = 12)
CREATE INDEX ON plain (id) WITH (fillfactor = 101)
ALTER TABLE plain RESET (fillfactor = 12)
ALTER TABLE plain RESET (fillfactor, unknown_option)
CREATE TABLE packed (id int COMPRESSION pglz)
CREATE TABLE packed (note text COMPRESSION zip)
ALTER TABLE plain ALTER note SET COMPRESSION zip
ALTER TABLE plain ALTER note SET COMPRESSION default
CREATE SEQUENCE numbers
CREATE TABLE copied (LIKE numbers)
CREATE INDEX ON plain ((ROW(id, note)))
CREATE INDEX ON plain (id text_pattern_ops)
CREATE INDEX by_id ON plain (id int4_ops, note varchar_pattern_ops)
BEGIN
DROP INDEX CONCURRENTLY by_id
ROLLBACK
DROP INDEX CONCURRENTLY by_id
SET app."sort-order" = 1
SET app.sort_order$1 = 1
SET random_page_cost = -1
SET random_page_cost = 1.10
SET effective_cache_size = 1024
SELECT name, setting, unit, current_setting(name), source FROM pg_settings
  WHERE name IN ('random_page_cost', 'effective_cache_size')
SELECT to_regrole('a.b')
SELECT '=r*/""'::aclitem
SELECT 'admin=wr*/admin'::aclitem
SELECT ARRAY[]::oidvector
SELECT '{{},{}}'::text[]
SELECT '{"a": 1}'::jsonb #- '{{a}}'
SELECT date_bin('200000000 days', timestamp '2024-02-01', '2024-01-01')
SELECT any_out(1)
SELECT jsonb_set_lax('{}', '{a}', replacement => '1'); -- expect 0A000
SELECT missing_function(wait => false)
SELECT ARRAY[1]::anyarray
SELECT 1::anyarray
SELECT count(attmissingval::anyarray) FROM pg_attribute WHERE attrelid = 'pg_class'::regclass
CREATE TABLE sparse (id int) WITH (autovacuum_analyze_scale_factor = 110)
SELECT make_date(day => 1, month => 2, year => 2024)
SELECT make_date(day => 1, moon => 2, year => 2024)
SELECT make_date(day => 1, year => 2024)
SELECT make_interval(1, days => 2, secs => 0.5)
SELECT jsonb_path_exists('1', 'strict $.a', silent => true)
SELECT 'a' COLLATE "C" < 'b' COLLATE "POSIX"
SELECT 'a' COLLATE "C" < 'b' COLLATE "C"
SELECT (SELECT max(min(id)) FROM pg_am) FROM plain
SET plpgsql.variable_conflict = use_column -- expect 0A000
SET plpgsql.variable_conflict = error
SET plpgsql.extra_errors = 'all' -- expect 0A000
SET plpgsql.print_strict_params = on -- expect 0A000
SET plpgsql.print_strict_params = off
CREATE ROLE empty_password PASSWORD 'SCRAM-SHA-256$1:c2FsdA==$ZLuasIkXZj0o2fqXcPLYzzpuBYpt3tJtvx/2hUNTwXo=:F4IbwS68ORUj5EQrkiAz/2EVcQ4SbxB346aV8BbbDbk='
CREATE ROLE plain_password PASSWORD 'SCRAM-SHA-256$1234'
SELECT rolname, left(rolpassword, 19) FROM pg_authid WHERE rolname LIKE '%\_password'
DROP ROLE empty_password, plain_password
