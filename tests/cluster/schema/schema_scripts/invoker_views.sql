CREATE ROLE view_author
CREATE ROLE view_reader
GRANT ALL ON SCHEMA invoker_views TO view_author, view_reader
CREATE TABLE parcels (id int PRIMARY KEY, customer text)
INSERT INTO parcels VALUES (1, 'view_author'), (2, 'view_reader'), (3, 'other')
GRANT ALL ON parcels TO view_author
SET ROLE view_author
CREATE VIEW invoked WITH (security_invoker) AS TABLE parcels
CREATE VIEW owned WITH (security_invoker = off) AS TABLE parcels
CREATE VIEW over_invoked AS TABLE invoked
CREATE VIEW over_owned WITH (security_invoker = 'yes') AS TABLE owned
CREATE MATERIALIZED VIEW stored AS TABLE invoked
GRANT ALL ON invoked, owned, over_invoked, over_owned, stored TO view_reader
CREATE VIEW wrong WITH (security_invoker = 7) AS SELECT
CREATE VIEW wrong WITH (security_invoker, security_invoker) AS SELECT
CREATE VIEW wrong WITH (fillfactor = 50) AS SELECT
CREATE VIEW wrong WITH (security_barrier) AS SELECT -- expect 0A000
CREATE VIEW wrong AS TABLE parcels WITH CHECK OPTION -- expect 0A000
SELECT relname, reloptions FROM pg_class WHERE relnamespace = 'invoker_views'::regnamespace AND relkind = 'v'
-- The reader has no privilege on the table.
SET ROLE view_reader
TABLE invoked
TABLE owned
TABLE over_invoked
TABLE over_owned
TABLE stored
SELECT FROM owned WHERE EXISTS (TABLE invoked)
EXPLAIN TABLE invoked
COPY (TABLE invoked) TO STDOUT -- expect 42501
INSERT INTO invoked VALUES (4, 'view_reader')
INSERT INTO over_invoked VALUES (4, 'view_reader')
UPDATE invoked SET customer = ''
DELETE FROM over_invoked
INSERT INTO over_owned VALUES (4, 'view_reader')
ALTER VIEW invoked RESET (security_invoker)
RESET ROLE
GRANT SELECT ON parcels TO view_reader
REVOKE ALL ON owned FROM view_reader
SET ROLE view_reader
TABLE invoked
TABLE over_owned
SELECT FROM invoked FOR UPDATE
DELETE FROM invoked WHERE id = 4
-- Each role gets its own policies, also from a plan that another role has used.
RESET ROLE
GRANT ALL ON parcels, owned TO view_reader
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY
CREATE POLICY of_author ON parcels TO view_author USING (customer = 'view_author')
CREATE POLICY of_reader ON parcels TO view_reader USING (customer = 'view_reader')
PREPARE read_parcels AS TABLE over_invoked
EXECUTE read_parcels
SET ROLE view_author
EXECUTE read_parcels
TABLE invoked
SET ROLE view_reader
EXECUTE read_parcels
TABLE invoked
TABLE over_owned
INSERT INTO invoked VALUES (5, 'view_author')
INSERT INTO over_invoked VALUES (5, 'view_reader')
INSERT INTO invoked VALUES (1, 'view_reader') ON CONFLICT (id) DO UPDATE SET customer = 'view_reader'
UPDATE over_invoked SET id = id + 10 RETURNING *
RESET ROLE
REFRESH MATERIALIZED VIEW stored
TABLE stored
-- The option changes.
ALTER VIEW owned SET (security_invoker = true)
ALTER TABLE invoked RESET (security_invoker)
SET ROLE view_reader
TABLE owned
EXECUTE read_parcels
RESET ROLE
CREATE OR REPLACE VIEW owned AS TABLE parcels
CREATE OR REPLACE VIEW invoked WITH (security_invoker) AS TABLE parcels
SET ROLE view_reader
TABLE owned
TABLE invoked
-- Only whoever writes a name needs USAGE on its schema.
RESET ROLE
CREATE SCHEMA hidden_depot
CREATE TABLE hidden_depot.docks AS SELECT 1 AS id
GRANT ALL ON hidden_depot.docks TO view_reader
CREATE VIEW docks WITH (security_invoker) AS TABLE hidden_depot.docks
CREATE VIEW owned_docks AS TABLE hidden_depot.docks
CREATE MATERIALIZED VIEW stored_docks AS TABLE hidden_depot.docks
CREATE FUNCTION add_dock() RETURNS int BEGIN ATOMIC INSERT INTO hidden_depot.docks VALUES (2) RETURNING id; END
CREATE FUNCTION list_docks() RETURNS SETOF int STABLE BEGIN ATOMIC TABLE hidden_depot.docks; END
CREATE FUNCTION list_named_docks() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE hidden_depot.docks'
GRANT ALL ON docks TO view_reader
ALTER VIEW owned_docks OWNER TO view_reader
ALTER MATERIALIZED VIEW stored_docks OWNER TO view_reader
SET ROLE view_reader
TABLE docks
UPDATE owned_docks SET id = 3 RETURNING id
REFRESH MATERIALIZED VIEW stored_docks
SELECT add_dock()
SELECT * FROM list_docks()
SELECT * FROM list_named_docks()
SELECT list_named_docks()
TABLE hidden_depot.docks
DELETE FROM hidden_depot.docks
SELECT (SELECT count(*) FROM hidden_depot.docks)
DO $$ DECLARE n int := (SELECT count(*) FROM hidden_depot.docks); BEGIN END $$
CREATE VIEW own_docks AS TABLE hidden_depot.docks
CREATE OR REPLACE VIEW owned_docks AS SELECT id FROM hidden_depot.docks
CREATE MATERIALIZED VIEW own_docks AS TABLE hidden_depot.docks WITH NO DATA
CREATE TABLE own_docks AS TABLE hidden_depot.docks WITH NO DATA
CREATE FUNCTION count_docks() RETURNS bigint RETURN (SELECT count(*) FROM hidden_depot.docks)
SET check_function_bodies = off
CREATE FUNCTION count_docks() RETURNS bigint RETURN (SELECT count(*) FROM hidden_depot.docks)
RESET ROLE
DROP SCHEMA hidden_depot CASCADE
