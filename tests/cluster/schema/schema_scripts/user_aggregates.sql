CREATE FUNCTION join_text(text, text) RETURNS text LANGUAGE sql AS 'SELECT concat_ws('', '', $1, $2)'
CREATE AGGREGATE join_all(text) (SFUNC = join_text, STYPE = text, FINALFUNC = upper)
CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int)
CREATE AGGREGATE collect(anycompatible) (SFUNC = array_append, STYPE = anycompatiblearray, INITCOND = '{}')
CREATE FUNCTION increment(int) RETURNS int LANGUAGE sql AS 'SELECT $1 + 1'
CREATE AGGREGATE count_rows(*) (SFUNC = increment, STYPE = int, INITCOND = 10, FINALFUNC = increment)
CREATE AGGREGATE invalid(int) (SFUNC = int8pl, STYPE = bigint) -- expect 0A000
CREATE AGGREGATE invalid(int) (SFUNC = int4lt, STYPE = int)
CREATE AGGREGATE invalid(int) (SFUNC = int4pl, STYPE = int, INITCOND = 'x')
CREATE TABLE items AS SELECT n, nullif(n % 4, 0) AS factor, chr(96 + n) AS letter FROM generate_series(1, 8) n
CREATE VIEW summary AS SELECT n % 2 AS parity, join_all(letter ORDER BY n DESC), product(DISTINCT factor), count_rows(*) FILTER (WHERE n > 3) FROM items GROUP BY 1
TABLE summary
SELECT pg_get_viewdef('summary')
SELECT join_all(letter), product(n), collect(n), count_rows(*) FROM items WHERE n < 0
SELECT collect(letter) OVER (ORDER BY n ROWS 2 PRECEDING), product(factor) OVER (ORDER BY n) FROM items ORDER BY n
SELECT aggtransfn, aggtranstype::regtype, agginitval, prokind FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid WHERE pronamespace = current_schema::regnamespace
SELECT 1 FROM items WHERE product(n) > 0
DROP FUNCTION increment
DROP AGGREGATE increment(int)
ALTER AGGREGATE product(int) RENAME TO multiply
DROP AGGREGATE multiply(int)
DROP FUNCTION increment CASCADE
TABLE summary
