-- A partition may have its own defaults, NOT NULL, generated columns and trigger modes.
CREATE TABLE scans (id int, weight int, doubled int, number int, code text DEFAULT 'x') PARTITION BY LIST (id)
CREATE TABLE own (
    id int, weight int NOT NULL DEFAULT 3, doubled int GENERATED ALWAYS AS (id * 2) STORED,
    number int GENERATED ALWAYS AS IDENTITY, code text DEFAULT 'y')
ALTER TABLE scans ATTACH PARTITION own DEFAULT
ALTER TABLE scans ALTER doubled SET DEFAULT 5
ALTER TABLE scans ALTER number SET DEFAULT 9
ALTER TABLE scans ALTER code TYPE varchar(9)
INSERT INTO own (id) VALUES (1) RETURNING *
ALTER TABLE scans ALTER weight DROP DEFAULT, ALTER weight DROP NOT NULL
ALTER TABLE scans ALTER code DROP DEFAULT, ALTER code TYPE int USING 0, ALTER code SET DEFAULT 7
ALTER TABLE scans ADD note text, ALTER note SET DEFAULT 'new'
INSERT INTO own (id) VALUES (2) RETURNING *
CREATE TABLE sizes (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY LIST (id)
CREATE TABLE tripled (id int, doubled int GENERATED ALWAYS AS (id * 3) STORED)
ALTER TABLE sizes ATTACH PARTITION tripled DEFAULT
CREATE TABLE other_sizes (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int)
ALTER TABLE sizes ATTACH PARTITION other_sizes DEFAULT
ALTER TABLE sizes ALTER doubled DROP EXPRESSION
INSERT INTO other_sizes VALUES (7, 1) RETURNING *

CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TABLE depots (id int PRIMARY KEY)
CREATE TABLE routes (id int, depot int REFERENCES depots, target int) PARTITION BY LIST (id)
CREATE TABLE middle PARTITION OF routes DEFAULT PARTITION BY LIST (id)
CREATE TABLE leaf PARTITION OF middle (target REFERENCES depots) DEFAULT
CREATE TRIGGER skip BEFORE INSERT ON routes FOR EACH ROW EXECUTE FUNCTION skip_row()
ALTER TABLE leaf DISABLE TRIGGER skip
COMMENT ON TRIGGER skip ON routes IS 'skips'
ALTER TRIGGER skip ON routes RENAME TO skip_all
INSERT INTO routes VALUES (1)
ALTER TABLE routes ENABLE TRIGGER skip_all
INSERT INTO routes VALUES (2)
ALTER TABLE routes DISABLE TRIGGER ALL
INSERT INTO routes VALUES (3, 9)
INSERT INTO routes VALUES (4, NULL, 9)
DELETE FROM routes WHERE id = 3
ALTER TABLE routes ENABLE TRIGGER ALL
DROP TRIGGER skip_all ON routes
INSERT INTO routes VALUES (5, 9)

-- No foreign key references a table with expiry.
CREATE TABLE tours (id int PRIMARY KEY) PARTITION BY LIST (id)
CREATE TABLE stops (tour int REFERENCES tours)
CREATE TABLE short_tours (id int PRIMARY KEY) PARTITION BY LIST (id)
CREATE TABLE expiring PARTITION OF short_tours DEFAULT
ALTER TABLE expiring SET (ttl = '1 day') -- expect 00000
ALTER TABLE tours ATTACH PARTITION short_tours DEFAULT -- expect 0A000

-- The owner of a partitioned table may not own its partitions.
CREATE ROLE root_owner
GRANT ALL ON SCHEMA differing_partitions TO root_owner
CREATE TABLE parcels (id int, weight int, CONSTRAINT light CHECK (weight < 9)) PARTITION BY LIST (id)
CREATE TABLE all_parcels PARTITION OF parcels DEFAULT
ALTER TABLE parcels OWNER TO root_owner
ALTER TABLE short_tours OWNER TO root_owner
SET ROLE root_owner
ALTER TABLE parcels ADD CHECK (weight > 0)
ALTER TABLE parcels DROP CONSTRAINT light
ALTER TABLE parcels ADD note text
ALTER TABLE parcels DROP weight
ALTER TABLE parcels RENAME weight TO mass
ALTER TABLE parcels ALTER weight TYPE bigint
ALTER TABLE parcels ALTER weight SET DEFAULT 1
ALTER TABLE parcels ALTER weight SET NOT NULL
CREATE TRIGGER skip BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION skip_row()
CREATE INDEX ON parcels (weight)
CREATE INDEX ON parcels (abs(weight)) -- expect 42501
CREATE TABLE by_expression (id int NOT NULL) PARTITION BY LIST (abs(id))
ALTER TABLE by_expression ATTACH PARTITION short_tours DEFAULT -- expect 42501
ALTER TABLE parcels DETACH PARTITION all_parcels
