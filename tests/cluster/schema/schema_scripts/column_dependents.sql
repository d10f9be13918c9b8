-- A policy keeps the columns that it reads, also those of another table.
CREATE TABLE couriers (name text, region int, phone text)
CREATE TABLE parcels (id int PRIMARY KEY, region int, weight int, note text)
CREATE POLICY own_region ON parcels USING (region IN (SELECT region FROM couriers WHERE name = current_user))
CREATE POLICY light ON parcels FOR INSERT WITH CHECK (weight < 30)
ALTER TABLE parcels DROP region
ALTER TABLE parcels DROP weight
ALTER TABLE couriers DROP name
ALTER TABLE parcels ALTER region TYPE bigint
ALTER TABLE parcels ALTER weight TYPE text
ALTER TABLE couriers ALTER region TYPE bigint
ALTER TABLE parcels ALTER note TYPE varchar(9)
ALTER TABLE couriers DROP phone
ALTER TABLE couriers DROP name CASCADE
SELECT polname, pg_get_expr(polwithcheck, polrelid) FROM pg_policy
ALTER TABLE parcels DROP weight CASCADE
SELECT count(*) FROM pg_policy

-- A policy follows the fields of a row type and the labels of an enum.
CREATE TYPE size AS (width int, height int)
CREATE TYPE stage AS ENUM ('new', 'sent')
CREATE FUNCTION get_size(int) RETURNS size IMMUTABLE LANGUAGE plpgsql
    AS 'DECLARE result size; BEGIN result.height := $1; RETURN result; END'
CREATE TABLE boxes (id int, stage stage)
INSERT INTO boxes VALUES (1, 'new'), (2, 'new'), (2, 'sent')
CREATE POLICY tall ON boxes USING (stage = 'new' AND id IN (SELECT height FROM get_size(2)))
ALTER TABLE boxes ENABLE ROW LEVEL SECURITY
CREATE ROLE box_reader
GRANT SELECT ON boxes TO box_reader
ALTER TYPE size ALTER ATTRIBUTE height TYPE bigint
ALTER TYPE size DROP ATTRIBUTE height
ALTER TYPE size DROP ATTRIBUTE width
ALTER TYPE stage RENAME VALUE 'new' TO 'received'
SET ROLE box_reader
TABLE boxes
RESET ROLE
DROP TABLE boxes
DROP ROLE box_reader

-- A publication keeps the columns of its row filter and of its list.
CREATE TABLE scans (id int PRIMARY KEY, depot int, code text, note text)
CREATE PUBLICATION filtered FOR TABLE scans WHERE (depot = 1)
CREATE PUBLICATION listed FOR TABLE scans (id, code)
CREATE PUBLICATION whole FOR TABLES IN SCHEMA column_dependents
-- A parallel restore orders its jobs by these.
SELECT classid::regclass, refclassid::regclass, deptype FROM pg_depend
    WHERE classid::regclass::text LIKE 'pg_publication%' AND refobjsubid = 0
DROP PUBLICATION whole
ALTER TABLE scans DROP depot
ALTER TABLE scans DROP code
ALTER TABLE scans ALTER depot TYPE bigint
ALTER TABLE scans ALTER code TYPE varchar
ALTER TABLE scans DROP note
ALTER TABLE scans DROP depot CASCADE
SELECT pubname FROM pg_publication_tables
DROP PUBLICATION filtered, listed

-- A trigger keeps the columns that it reads from either row.
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TABLE routes (id int, is_closed bool, length int)
CREATE TRIGGER closed BEFORE UPDATE ON routes FOR EACH ROW WHEN (OLD.is_closed AND NEW.length > 0)
    EXECUTE FUNCTION skip_row()
ALTER TABLE routes DROP length
ALTER TABLE routes DROP is_closed
ALTER TABLE routes ALTER is_closed TYPE text
ALTER TABLE routes DROP is_closed CASCADE
SELECT count(*) FROM pg_trigger WHERE tgname = 'closed'

-- A partition key keeps its columns, and the results of its functions.
CREATE FUNCTION get_week(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 7'
CREATE TABLE events (day int, stage stage, note text) PARTITION BY LIST (get_week(day))
CREATE TABLE events_0 PARTITION OF events FOR VALUES IN (0) PARTITION BY LIST (stage)
CREATE TABLE events_0_sent PARTITION OF events_0 FOR VALUES IN ('sent')
INSERT INTO events VALUES (3, 'sent')
ALTER TABLE events DROP day
ALTER TABLE events DROP day CASCADE
ALTER TABLE events DROP stage
ALTER TABLE events ALTER day TYPE bigint
ALTER TABLE events ALTER stage TYPE text
ALTER TABLE events DROP note
DROP FUNCTION get_week
CREATE OR REPLACE FUNCTION get_week(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'
    -- expect 2BP01
ALTER TYPE stage RENAME VALUE 'sent' TO 'delivered'
INSERT INTO events VALUES (4, 'delivered')
SELECT * FROM events WHERE stage = 'delivered' ORDER BY day
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'events_0_sent'
CREATE TYPE slot AS (day int, hour int)
CREATE TABLE bookings (day int, hour int) PARTITION BY RANGE ((ROW(day, hour)::slot))
ALTER TYPE slot DROP ATTRIBUTE day -- expect 0A000
CREATE TABLE shifts (id int) PARTITION BY LIST (((get_size(id)).height))
ALTER TYPE size ALTER ATTRIBUTE height TYPE text -- expect 0A000
