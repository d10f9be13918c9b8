CREATE ROLE north_clerk
CREATE ROLE south_clerk
GRANT ALL ON SCHEMA row_security TO PUBLIC
CREATE TABLE assignments (clerk name, depot int)
CREATE TABLE parcels (id int PRIMARY KEY, depot int, weight int)
GRANT ALL ON assignments, parcels TO PUBLIC
INSERT INTO assignments VALUES ('north_clerk', 1), ('south_clerk', 2)
INSERT INTO parcels VALUES (1, 1, 5), (2, 2, 0), (3, 1, 500)
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY
CREATE VIEW all_parcels AS TABLE parcels
CREATE FUNCTION count_parcels() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM parcels'
GRANT SELECT ON all_parcels TO PUBLIC
PREPARE list_parcels AS SELECT id, count_parcels() FROM parcels
SET ROLE north_clerk
EXECUTE list_parcels
RESET ROLE
CREATE POLICY own_depot ON parcels USING (EXISTS (SELECT FROM assignments a WHERE a.depot = parcels.depot AND clerk = current_user))
CREATE POLICY light ON parcels AS RESTRICTIVE FOR SELECT TO north_clerk USING (weight < 100)
SELECT policyname, permissive, roles, cmd, qual, with_check FROM pg_policies
EXECUTE list_parcels
SET ROLE south_clerk
EXECUTE list_parcels
SET ROLE north_clerk
EXECUTE list_parcels
TABLE all_parcels
SELECT id FROM parcels WHERE 10 / weight > 0
SELECT id FROM assignments a JOIN parcels p ON a.depot / p.weight = 0
INSERT INTO parcels VALUES (4, 2, 1)
INSERT INTO parcels VALUES (4, 1, 200) RETURNING id
INSERT INTO parcels VALUES (4, 1, 200)
INSERT INTO parcels VALUES (2, 1, 1) ON CONFLICT (id) DO UPDATE SET depot = 1
UPDATE parcels SET depot = 2
UPDATE parcels SET weight = weight + 1
UPDATE parcels SET depot = 1
DELETE FROM parcels WHERE id > 1
MERGE INTO parcels USING (VALUES (1), (7)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET weight = 9 WHEN NOT MATCHED THEN INSERT VALUES (n, 2, 1)
SELECT row_security_active('parcels')
SET row_security = off
TABLE parcels
RESET row_security
RESET ROLE
DROP TABLE assignments
DROP ROLE north_clerk
ALTER TABLE parcels ALTER weight TYPE bigint
ALTER TABLE parcels OWNER TO south_clerk
SET ROLE south_clerk
TABLE parcels
ALTER TABLE parcels FORCE ROW LEVEL SECURITY
TABLE parcels
ALTER POLICY own_depot ON parcels USING (id IN (SELECT id FROM parcels))
TABLE parcels
RESET ROLE
ALTER ROLE south_clerk BYPASSRLS
SET ROLE south_clerk
TABLE parcels
