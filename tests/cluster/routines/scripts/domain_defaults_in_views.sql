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
-- A NULL that needs no conversion is no default.
CREATE DOMAIN null_text AS text DEFAULT NULL;
CREATE DOMAIN typed_null AS text DEFAULT NULL::text;
CREATE DOMAIN altered AS text DEFAULT 'x';
ALTER DOMAIN altered SET DEFAULT NULL;
CREATE DOMAIN inherited AS null_text;
CREATE DOMAIN limited AS varchar(5) DEFAULT NULL;
CREATE DOMAIN nested AS priority DEFAULT NULL;
CREATE DOMAIN null_array AS int[] DEFAULT NULL;
CREATE DOMAIN widened AS bigint DEFAULT NULL::int;
CREATE TABLE orders (id int PRIMARY KEY, a null_text NOT NULL DEFAULT 'a', b typed_null DEFAULT 'b',
  c altered DEFAULT 'c', d inherited DEFAULT 'd', e limited DEFAULT 'e', f nested DEFAULT 1,
  g null_array DEFAULT '{1}', h widened DEFAULT 2);
CREATE VIEW order_view AS SELECT * FROM orders;
INSERT INTO order_view (id) VALUES (1) RETURNING *;
INSERT INTO order_view VALUES (2, DEFAULT, DEFAULT), (3, 'x', DEFAULT) RETURNING *;
