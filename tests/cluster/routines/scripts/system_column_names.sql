CREATE TABLE parcels (id int PRIMARY KEY, weight int);
CREATE TABLE hubs (id int);
INSERT INTO parcels VALUES (1, 10);
INSERT INTO hubs VALUES (1);
UPDATE parcels SET weight = 20 FROM (SELECT 1) AS source (id) WHERE parcels.id = source.id
  RETURNING tableoid::regclass::text, weight;
SELECT tableoid::regclass FROM parcels, generate_series(1, 1);
SELECT (SELECT tableoid::regclass FROM parcels, generate_series(1, 1)) FROM hubs;
SELECT tableoid FROM parcels a, parcels b;
SELECT tableoid FROM parcels a JOIN parcels b USING (id);
