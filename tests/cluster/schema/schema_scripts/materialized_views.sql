CREATE TABLE scans (id int PRIMARY KEY, depot text, weight int)
INSERT INTO scans VALUES (1, 'a', 5), (2, 'a', 7), (3, 'b', 1)
CREATE MATERIALIZED VIEW totals (name) AS SELECT depot, sum(weight) FROM scans GROUP BY depot WITH NO DATA
TABLE totals
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
REFRESH MATERIALIZED VIEW totals
CREATE MATERIALIZED VIEW total AS SELECT sum(sum) FROM totals
INSERT INTO scans VALUES (4, 'c', 12)
TABLE totals
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
CREATE UNIQUE INDEX ON totals (sum) INCLUDE (name)
REFRESH MATERIALIZED VIEW totals
UPDATE scans SET weight = 13 WHERE id = 4
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
SELECT * FROM totals WHERE sum = 13
BEGIN
DELETE FROM scans
SAVEPOINT populated
REFRESH MATERIALIZED VIEW totals
TABLE totals
ROLLBACK TO populated
TABLE totals
ROLLBACK
TABLE total
DELETE FROM totals
TRUNCATE totals
SELECT FROM totals FOR UPDATE
ALTER TABLE totals ADD COLUMN extra int
CREATE TABLE child (sum bigint REFERENCES totals (sum))
ALTER TABLE scans ALTER weight TYPE bigint
DROP TABLE totals
DROP MATERIALIZED VIEW scans
DROP MATERIALIZED VIEW totals
ALTER MATERIALIZED VIEW totals RENAME TO depot_totals
SELECT matviewname, hasindexes, ispopulated, definition FROM pg_matviews WHERE schemaname = current_schema
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema
DROP TABLE scans CASCADE
SELECT relname FROM pg_class WHERE relnamespace = current_schema::regnamespace
SET app.caller = 'kept'
CREATE MATERIALIZED VIEW setter AS SELECT set_config('app.caller', 'changed', false)
SHOW app.caller
REFRESH MATERIALIZED VIEW setter
SHOW app.caller
-- The query of a refresh reads the view's present rows.
CREATE TABLE arrivals AS SELECT 1 AS id
CREATE FUNCTION read_history() RETURNS SETOF int STABLE LANGUAGE plpgsql
    SET search_path = materialized_views AS 'BEGIN RETURN QUERY TABLE history; END'
CREATE VIEW known_ids AS TABLE arrivals
CREATE MATERIALIZED VIEW history AS TABLE known_ids
CREATE UNIQUE INDEX ON history (id)
CREATE OR REPLACE VIEW known_ids AS TABLE arrivals UNION SELECT read_history()
UPDATE arrivals SET id = 2
REFRESH MATERIALIZED VIEW CONCURRENTLY history
CREATE OR REPLACE VIEW known_ids AS TABLE history UNION SELECT max(id) + 1 FROM history
BEGIN; REFRESH MATERIALIZED VIEW history; REFRESH MATERIALIZED VIEW history; COMMIT
TABLE history
SELECT read_history()
SELECT id FROM history WHERE id = 3
REFRESH MATERIALIZED VIEW history WITH NO DATA
REFRESH MATERIALIZED VIEW history
TABLE history
