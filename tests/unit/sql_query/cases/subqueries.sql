CREATE TABLE depots (id int PRIMARY KEY, name text NOT NULL, region text, parent_id int);
--> CREATE TABLE
INSERT INTO depots VALUES (1, 'hub', 'east', NULL), (2, 'port', 'east', 1), (3, 'mill', 'west', 1), (4, 'dock', NULL, 2);
--> INSERT 0 4
CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int, weight numeric, label varchar(10), is_fragile boolean);
--> CREATE TABLE
CREATE INDEX ON parcels (depot_id);
--> CREATE INDEX
INSERT INTO parcels VALUES (10, 1, 1.5, 'ab', true), (11, 1, 2.0, 'abc', false), (12, 2, NULL, 'b', NULL), (13, NULL, 2.00, NULL, true), (14, 9, 7, 'ab', false);
--> INSERT 0 5
CREATE TABLE events (parcel_id bigint, number int, kind text, PRIMARY KEY (parcel_id, number));
--> CREATE TABLE
INSERT INTO events VALUES (10, 1, 'in'), (10, 2, 'out'), (11, 1, 'in'), (12, 1, 'in'), (12, 2, NULL), (12, 3, 'out');
--> INSERT 0 6

SELECT id, (SELECT name FROM depots WHERE id = depot_id) FROM parcels;
--> id:20 name:25
--> 10|hub
--> 11|hub
--> 12|port
--> 13|NULL
--> 14|NULL
SELECT id, (SELECT count(*) FROM parcels o WHERE o.label = p.label), ARRAY(SELECT kind FROM events WHERE parcel_id = p.id ORDER BY number) FROM parcels p;
--> id:20 count:20 array:1009
--> 10|2|{in,out}
--> 11|1|{in}
--> 12|1|{in,NULL,out}
--> 13|0|{}
--> 14|2|{}
SELECT id FROM depots d WHERE EXISTS (SELECT FROM parcels WHERE depot_id = d.id);
--> id:23
--> 1
--> 2
SELECT id FROM depots d WHERE NOT EXISTS (SELECT FROM parcels WHERE depot_id = d.id AND weight > 1);
--> id:23
--> 2
--> 3
--> 4
SELECT id FROM parcels p WHERE EXISTS (SELECT FROM (VALUES (10), (10), (12)) v(x) WHERE x = p.id);
--> id:20
--> 10
--> 12
SELECT id FROM depots WHERE id IN (SELECT depot_id FROM parcels);
--> id:23
--> 1
--> 2
SELECT id FROM depots WHERE id NOT IN (SELECT depot_id FROM parcels);
--> id:23
SELECT id FROM parcels WHERE id = 12 AND id IN (SELECT parcel_id FROM events);
--> id:20
--> 12
SELECT id, depot_id IN (SELECT id FROM depots), depot_id > ALL (SELECT parent_id FROM depots WHERE id > 1), depot_id < ANY (SELECT id FROM depots WHERE id > 9) FROM parcels;
--> id:20 ?column?:16 ?column?:16 ?column?:16
--> 10|t|f|f
--> 11|t|f|f
--> 12|t|f|f
--> 13|NULL|NULL|f
--> 14|f|t|f
SELECT id, (id, region) IN (SELECT parent_id, region FROM depots), (id, region) <> ALL (VALUES (1, 'east'), (2, NULL)) FROM depots;
--> id:23 ?column?:16 ?column?:16
--> 1|t|f
--> 2|NULL|NULL
--> 3|f|t
--> 4|NULL|t
SELECT id FROM depots d WHERE 'in' IN (SELECT kind FROM events WHERE parcel_id IN (SELECT id FROM parcels WHERE depot_id = d.id));
--> id:23
--> 1
--> 2
SELECT id FROM depots WHERE (id, name) = (SELECT 2, 'port');
--> id:23
--> 2
SELECT (SELECT max(p.id)), (SELECT sum(p.id) + count(*) FROM depots) FROM parcels p;
--> max:20 ?column?:1700
--> 14|64
SELECT depot_id, (SELECT name FROM depots WHERE id = depot_id) FROM parcels GROUP BY depot_id;
--> depot_id:23 name:25
--> 1|hub
--> 2|port
--> 9|NULL
--> NULL|NULL
SELECT id, (SELECT array_agg(x) FROM (SELECT x FROM generate_series(1, 9) x LIMIT d.id) s) FROM depots d;
--> id:23 array_agg:1007
--> 1|{1}
--> 2|{1,2}
--> 3|{1,2,3}
--> 4|{1,2,3,4}
SELECT count(DISTINCT (SELECT random())), count(DISTINCT (SELECT random() + id * 0)) FROM depots;
--> count:20 count:20
--> 1|4
SELECT (SELECT id FROM depots);
--> ERROR 21000
SELECT (SELECT 1, 2);
--> ERROR 42601
SELECT 1 IN (SELECT 1, 2);
--> ERROR 42601
SELECT (SELECT p.id) FROM parcels p GROUP BY depot_id;
--> ERROR 42803

SELECT id FROM depots UNION SELECT depot_id FROM parcels ORDER BY 1 DESC LIMIT 3;
--> id:23
--> NULL
--> 9
--> 4
SELECT 1 AS x UNION ALL SELECT '2' UNION ALL SELECT 2.5 UNION ALL SELECT NULL;
--> x:1700
--> 1
--> 2
--> 2.5
--> NULL
SELECT 'a' UNION SELECT 'a';
--> ?column?:25
--> a
SELECT depot_id FROM parcels INTERSECT SELECT parent_id FROM depots;
--> depot_id:23
--> 1
--> 2
--> NULL
SELECT depot_id FROM parcels INTERSECT ALL SELECT parent_id FROM depots;
--> depot_id:23
--> 1
--> 1
--> 2
--> NULL
SELECT parcel_id FROM events EXCEPT SELECT 11;
--> parcel_id:20
--> 10
--> 12
SELECT parcel_id FROM events EXCEPT ALL SELECT id FROM parcels;
--> parcel_id:20
--> 10
--> 12
--> 12
SELECT * FROM (SELECT id, 'p' AS kind FROM parcels UNION ALL (SELECT id, 'd' FROM depots ORDER BY id LIMIT 2)) u WHERE id IN (2, 3, 12);
--> id:20 kind:25
--> 12|p
--> 2|d
VALUES (2, 'a'), (1, NULL) ORDER BY column1;
--> column1:23 column2:25
--> 1|NULL
--> 2|a
SELECT 1 UNION SELECT 1, 2;
--> ERROR 42601
SELECT 1 UNION SELECT true;
--> ERROR 42804
SELECT 1 AS x UNION SELECT 2 ORDER BY x + 1;
--> ERROR 0A000
VALUES (1), (1, 2);
--> ERROR 42601

WITH a AS (SELECT * FROM depots WHERE id < 3), b(x) AS (SELECT id FROM a) SELECT * FROM a JOIN b ON x = parent_id;
--> id:23 name:25 region:25 parent_id:23 x:23
--> 2|port|east|1|1
WITH r AS (SELECT random() AS x) SELECT a.x = b.x FROM r a, r b;
--> ?column?:16
--> t
WITH depots AS (SELECT id + 10 AS id FROM depots) SELECT * FROM depots WHERE id = 12;
--> id:23
--> 12
SELECT id, (WITH c AS MATERIALIZED (SELECT id FROM parcels WHERE depot_id = d.id) SELECT count(*) FROM c a, c b) FROM depots d;
--> id:23 count:20
--> 1|4
--> 2|1
--> 3|0
--> 4|0
WITH RECURSIVE tree AS (SELECT id, name::text AS path FROM depots WHERE parent_id IS NULL UNION ALL SELECT d.id, path || '/' || d.name FROM depots d JOIN tree t ON d.parent_id = t.id) SELECT * FROM tree;
--> id:23 path:25
--> 1|hub
--> 2|hub/port
--> 3|hub/mill
--> 4|hub/port/dock
WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n) SELECT * FROM n LIMIT 3;
--> x:23
--> 1
--> 2
--> 3
WITH RECURSIVE n(x) AS (SELECT 0 UNION SELECT (x + 1) % 3 FROM n) SELECT * FROM n;
--> x:23
--> 0
--> 1
--> 2
WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT 1 AS x) SELECT * FROM a;
--> x:23
--> 1
SELECT id, (WITH RECURSIVE up AS (SELECT d.parent_id AS id UNION ALL SELECT parent_id FROM depots JOIN up USING (id)) SELECT count(id) FROM up) FROM depots d;
--> id:23 count:20
--> 1|0
--> 2|1
--> 3|1
--> 4|2
WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1.5 FROM n) SELECT * FROM n;
--> ERROR 42804
WITH RECURSIVE n(x) AS (SELECT x FROM n UNION ALL SELECT 1) SELECT * FROM n;
--> ERROR 42P19
WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT a.x FROM n a, n b) SELECT * FROM n;
--> ERROR 42P19
WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT max(x) FROM n) SELECT * FROM n;
--> ERROR 42P19
WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT id FROM depots LEFT JOIN n ON true) SELECT * FROM n;
--> ERROR 42P19
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1;
--> ERROR 42712
