-- The subqueries of a policy read as the owner of the view, also for a write.
CREATE ROLE view_owner
CREATE ROLE view_user
CREATE ROLE view_guest
GRANT USAGE ON SCHEMA policies_under_views TO PUBLIC
CREATE TABLE parcels (id int PRIMARY KEY, depot int)
CREATE TABLE depots (id int)
INSERT INTO parcels VALUES (1, 1), (2, 2)
INSERT INTO depots VALUES (1), (2)
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY
ALTER TABLE depots ENABLE ROW LEVEL SECURITY
CREATE POLICY known ON parcels USING (depot IN (SELECT id FROM depots))
CREATE POLICY first ON depots TO view_user USING (id = 1)
CREATE POLICY second ON depots TO view_owner USING (id = 2)
CREATE VIEW shown AS TABLE parcels
ALTER VIEW shown OWNER TO view_owner
GRANT ALL ON parcels, depots TO view_owner
GRANT ALL ON shown TO view_user, view_guest
GRANT SELECT ON depots TO view_user
SET ROLE view_user
TABLE shown
UPDATE shown SET depot = depot RETURNING *, (SELECT max(id) FROM depots)
INSERT INTO shown VALUES (3, 1)
INSERT INTO shown VALUES (4, 2)
INSERT INTO shown VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET depot = 2
INSERT INTO shown VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET depot = 2
SET ROLE view_guest
UPDATE shown SET depot = depot WHERE id = 2
RESET ROLE
DELETE FROM shown RETURNING *
TABLE parcels

-- A policy's table needs SELECT, but no USAGE of its schema. That of a function needs both.
CREATE SCHEMA private_lists
CREATE TABLE private_lists.members AS SELECT 1 AS depot
CREATE FUNCTION list_depots() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE private_lists.members'
ALTER POLICY known ON parcels USING (depot IN (TABLE private_lists.members))
GRANT SELECT ON parcels TO view_guest
GRANT SELECT ON private_lists.members TO view_owner
SET ROLE view_owner
TABLE parcels
SELECT FROM parcels, private_lists.members
CREATE TEMP TABLE own (depot int)
CREATE POLICY copied ON own USING (depot IN (TABLE private_lists.members))
SET ROLE view_guest
TABLE parcels
RESET ROLE
ALTER POLICY known ON parcels USING (depot IN (SELECT * FROM list_depots()))
SET ROLE view_owner
TABLE parcels
RESET ROLE
DROP SCHEMA private_lists CASCADE
