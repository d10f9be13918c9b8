CREATE DOMAIN priority AS int DEFAULT 5;
CREATE DOMAIN urgency AS priority;
CREATE DOMAIN weight AS int;
CREATE TABLE parcels (id int PRIMARY KEY, p priority DEFAULT 7, u urgency DEFAULT 8,
  w weight DEFAULT 9, ps priority[] DEFAULT '{1}');
CREATE VIEW all_columns AS SELECT id, w, u, p, ps FROM parcels;
CREATE VIEW outer_ids AS SELECT id FROM all_columns;
CREATE VIEW ids AS SELECT id, p + 0 AS sum FROM parcels;
INSERT INTO all_columns (id) VALUES (1);
INSERT INTO all_columns VALUES (2, DEFAULT, DEFAULT, DEFAULT);
INSERT INTO all_columns VALUES (3, 1, 1, DEFAULT), (4, DEFAULT, DEFAULT, NULL);
INSERT INTO all_columns SELECT 5, 2, 2;
INSERT INTO outer_ids VALUES (6);
INSERT INTO ids (id) VALUES (7);
WITH added AS (INSERT INTO all_columns VALUES (8)) INSERT INTO parcels VALUES (9);
INSERT INTO all_columns VALUES (9) ON CONFLICT (id) DO UPDATE SET w = excluded.p;
ALTER DOMAIN priority DROP DEFAULT;
INSERT INTO all_columns (id) VALUES (10);
SELECT * FROM parcels ORDER BY id;
