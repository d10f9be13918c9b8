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

SELECT p.id, d.name FROM parcels p JOIN depots d ON d.id = p.depot_id;
--> id:20 name:25
--> 10|hub
--> 11|hub
--> 12|port
SELECT p.id, d.name FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id AND d.name <> 'port';
--> id:20 name:25
--> 10|hub
--> 11|hub
--> 12|NULL
--> 13|NULL
--> 14|NULL
SELECT p.id, d.name FROM parcels p RIGHT JOIN depots d ON d.id = p.depot_id AND p.is_fragile;
--> id:20 name:25
--> 10|hub
--> NULL|dock
--> NULL|mill
--> NULL|port
SELECT p.id, d.id FROM parcels p FULL JOIN depots d ON d.id = p.depot_id AND p.id > 10;
--> id:20 id:23
--> 10|NULL
--> 11|1
--> 12|2
--> 13|NULL
--> 14|NULL
--> NULL|3
--> NULL|4
SELECT p.id, d.id FROM parcels p FULL JOIN depots d ON d.id = p.depot_id WHERE d.id > 1;
--> id:20 id:23
--> 12|2
--> NULL|3
--> NULL|4
SELECT p.id FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id WHERE d.id IS NULL;
--> id:20
--> 13
--> 14
SELECT p.id FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id WHERE d.region = 'east';
--> id:20
--> 10
--> 11
--> 12
SELECT p.id, d.id FROM parcels p LEFT JOIN depots d ON p.id = 10 AND d.id < 3;
--> id:20 id:23
--> 10|1
--> 10|2
--> 11|NULL
--> 12|NULL
--> 13|NULL
--> 14|NULL
SELECT a.id, b.id FROM parcels a JOIN parcels b ON a.weight = b.weight AND a.id < b.id;
--> id:20 id:20
--> 11|13
SELECT a.id, b.id FROM depots a, depots b WHERE a.id + 1 < b.id;
--> id:23 id:23
--> 1|3
--> 1|4
--> 2|4
SELECT d.name, p.id, e.number FROM events e, depots d, parcels p WHERE e.parcel_id = p.id AND p.depot_id = d.id AND d.name = 'hub' ORDER BY 2, 3;
--> name:25 id:20 number:23
--> hub|10|1
--> hub|10|2
--> hub|11|1
SELECT d.id, p.id, e.number FROM depots d LEFT JOIN (parcels p JOIN events e ON e.parcel_id = p.id AND e.kind = 'out') ON p.depot_id = d.id;
--> id:23 id:20 number:23
--> 1|10|2
--> 2|12|3
--> 3|NULL|NULL
--> 4|NULL|NULL
SELECT * FROM (SELECT id AS depot_id, name FROM depots) d NATURAL JOIN parcels;
--> depot_id:23 name:25 id:20 weight:1700 label:1043 is_fragile:16
--> 1|hub|10|1.5|ab|t
--> 1|hub|11|2.0|abc|f
--> 2|port|12|NULL|b|NULL
SELECT id, a.id, b.id FROM (VALUES (1), (2)) a(id) FULL JOIN (VALUES (2::bigint), (3)) b(id) USING (id);
--> id:20 id:23 id:20
--> 1|1|NULL
--> 2|2|2
--> 3|NULL|3
SELECT j.* FROM (depots a JOIN depots b USING (region)) j(r) WHERE r = 'west';
--> r:25 id:23 name:25 parent_id:23 id:23 name:25 parent_id:23
--> west|3|mill|1|3|mill|1
SELECT u.* FROM depots a JOIN depots b USING (id, name) AS u WHERE a.id = 1;
--> id:23 name:25
--> 1|hub
SELECT d.id, s.one, s FROM depots d LEFT JOIN (SELECT 1 AS one, depot_id FROM parcels WHERE id = 12) s ON s.depot_id = d.id;
--> id:23 one:23 s:2249
--> 1|NULL|NULL
--> 2|1|(1,2)
--> 3|NULL|NULL
--> 4|NULL|NULL
SELECT p.id, to_json(d) FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id WHERE p.id > 11;
--> id:20 to_json:114
--> 12|{"id":2,"name":"port","region":"east","parent_id":1}
--> 13|NULL
--> 14|NULL
SELECT p.id, e.* FROM parcels p LEFT JOIN LATERAL (SELECT number, p.id AS copy FROM events WHERE parcel_id = p.id ORDER BY number DESC LIMIT 1) e ON true;
--> id:20 number:23 copy:20
--> 10|2|10
--> 11|1|11
--> 12|3|12
--> 13|NULL|NULL
--> 14|NULL|NULL
SELECT d.id, n FROM depots d, generate_series(1, d.parent_id) n;
--> id:23 n:23
--> 2|1
--> 3|1
--> 4|1
--> 4|2
SELECT d.name, c.total FROM depots d JOIN (SELECT depot_id, count(*) AS total FROM parcels GROUP BY 1) c ON c.depot_id = d.id;
--> name:25 total:20
--> hub|2
--> port|1
SELECT count(DISTINCT r) FROM depots, (SELECT random() AS r) s;
--> count:20
--> 1
SELECT count(*) FROM generate_series(1, 5000) n JOIN parcels p ON p.id = n % 20;
--> count:20
--> 1250
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY AS t(x, y);
--> x:23 y:25 ordinality:20
--> 1|a|1
--> 2|NULL|2
SELECT * FROM ROWS FROM (generate_series(1, 2), json_each('{"a": 1}'));
--> generate_series:23 key:25 value:114
--> 1|a|1
--> 2|NULL|NULL
SELECT * FROM abs(-1) x, lower('A');
--> x:23 lower:25
--> 1|a
SELECT id, generate_series(1, id), unnest(ARRAY['a', 'b']) FROM depots WHERE id IN (1, 3);
--> id:23 generate_series:23 unnest:25
--> 1|1|a
--> 1|NULL|b
--> 3|1|a
--> 3|2|b
--> 3|3|NULL
SELECT generate_series(1, generate_series(1, 3)) ORDER BY 1 DESC LIMIT 3;
--> generate_series:23
--> 3
--> 2
--> 2
SELECT (json_each('{"a": 1, "b": 2}')).*;
--> key:25 value:114
--> a|1
--> b|2
CREATE VIEW loads AS SELECT d.id, d.name, sum(p.weight) AS weight FROM depots d LEFT JOIN parcels p ON p.depot_id = d.id GROUP BY d.id;
--> CREATE VIEW
SELECT * FROM loads WHERE id < 3;
--> id:23 name:25 weight:1700
--> 1|hub|3.5
--> 2|port|NULL
SELECT a.id, l.weight FROM depots a JOIN loads l ON l.id = a.parent_id;
--> id:23 weight:1700
--> 2|3.5
--> 3|3.5
--> 4|NULL
SELECT id FROM parcels, depots;
--> ERROR 42702
SELECT 1 FROM depots, depots;
--> ERROR 42712
SELECT 1 FROM depots a JOIN parcels b USING (name);
--> ERROR 42703
SELECT 1 FROM depots a, (SELECT a.id) b;
--> ERROR 42P01
SELECT 1 FROM depots a, parcels b JOIN events c ON a.id = 1;
--> ERROR 42P01
SELECT 1 FROM depots a RIGHT JOIN LATERAL (SELECT a.id) b ON true;
--> ERROR 42P10
SELECT 1 FROM depots a(v, w, x, y, z);
--> ERROR 42P10
SELECT 1 FROM depots WHERE generate_series(1, 2) = 1;
--> ERROR 0A000
SELECT CASE WHEN true THEN generate_series(1, 2) END;
--> ERROR 0A000
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x", "c": "y"}, {"a": "2", "c": null}]') AS t(a int, b varchar(2), c jsonb);
--> a:23 b:1043 c:3802
--> 1|x|"y"
--> 2|NULL|NULL
SELECT * FROM json_to_record('{"a": [1, 2], "b": "2020-01-01"}') AS (a json, b date, c text);
--> a:114 b:1082 c:25
--> [1, 2]|2020-01-01|NULL
SELECT * FROM json_to_recordset('[1]') AS t(a int);
--> ERROR 22023
SELECT * FROM json_to_record('{"a": "long"}') AS t(a varchar(2));
--> ERROR 22001
SELECT DISTINCT ON (region) region, generate_series(1, 2) FROM depots ORDER BY region, id;
--> region:25 generate_series:23
--> east|1
--> east|2
--> west|1
--> west|2
--> NULL|1
--> NULL|2
SELECT v.*, to_json(d) FROM depots d(a), LATERAL (VALUES (d.*)) v WHERE a = 1;
--> column1:23 column2:25 column3:25 column4:23 to_json:114
--> 1|hub|east|NULL|{"id":1,"name":"hub","region":"east","parent_id":null}
SELECT 1 FROM (depots a JOIN depots b USING (id)) j FOR UPDATE OF j;
--> ERROR 0A000
WITH RECURSIVE w AS (WITH w AS (SELECT 1) SELECT * FROM w) SELECT * FROM w;
--> ?column?:23
--> 1
WITH RECURSIVE w AS (SELECT * FROM w) SELECT * FROM w;
--> ERROR 42P19

-- Enough index probes to switch to a merge, to a hash table, and from one to the other.
CREATE TABLE pairs (a int, b int, c int, PRIMARY KEY (a, b));
--> CREATE TABLE
INSERT INTO pairs SELECT x / 3 * 2, x % 3, x FROM generate_series(1, 30000) x;
--> INSERT 0 30000
SELECT count(*), count(c), sum(c::bigint * n) FROM generate_series(1, 25000) n LEFT JOIN pairs ON a = n AND c % 5 > 0;
--> count:20 count:20 sum:1700
--> 38999|23998|4799759980000
SELECT count(*), count(c), sum(c::bigint * n) FROM generate_series(1, 25000) n LEFT JOIN pairs ON a = nullif(n / 3, 4000) AND b < n % 4;
--> count:20 count:20 sum:1700
--> 33331|16662|1735764835778
SELECT count(*), count(c), sum(c::bigint * n) FROM generate_series(1, 25000) n LEFT JOIN pairs ON a = n % 9000;
--> count:20 count:20 sum:1700
--> 49998|37498|3163440825000
SELECT count(*), count(c), sum(c::bigint * n) FROM generate_series(1, 25000) n LEFT JOIN pairs ON a = 19000 + n / 20 AND b = n % 3;
--> count:20 count:20 sum:1700
--> 25000|10006|2951080809187
SELECT count(*), sum((SELECT max(c) FROM pairs WHERE a = 20000 - n)), sum((SELECT min(c) FROM pairs WHERE a = n)) FROM generate_series(1, 25000) n;
--> count:20 sum:20 sum:20
--> 25000|150005000|150015000
