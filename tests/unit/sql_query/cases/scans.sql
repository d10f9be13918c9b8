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

CREATE TABLE points (id int PRIMARY KEY, a int, b int, name text);
--> CREATE TABLE
CREATE INDEX ON points (a DESC, b NULLS FIRST);
--> CREATE INDEX
CREATE UNIQUE INDEX ON points (lower(name));
--> CREATE INDEX
CREATE INDEX ON points (b) WHERE a > 1;
--> CREATE INDEX
INSERT INTO points VALUES (1, 1, 1, 'A'), (2, 1, NULL, 'b'), (3, 2, 5, 'C'), (4, NULL, 2, NULL), (5, 2, 3, NULL), (6, 3, NULL, 'cd');
--> INSERT 0 6
SELECT * FROM parcels WHERE id = 11;
--> id:20 depot_id:23 weight:1700 label:1043 is_fragile:16
--> 11|1|2.0|abc|f
SELECT id FROM parcels WHERE id = NULL;
--> id:20
SELECT id FROM parcels WHERE id = 11 AND id = 12;
--> id:20
SELECT id FROM parcels WHERE id = 11.0 OR id = 12.5;
--> id:20
--> 11
SELECT id FROM depots WHERE id < 30000000000 AND 2 < id;
--> id:23
--> 3
--> 4
SELECT id FROM parcels WHERE id > 13 AND id < 11;
--> id:20
SELECT id FROM parcels WHERE id IN (14, 10, 10, NULL, 99) ORDER BY id DESC;
--> id:20
--> 14
--> 10
SELECT id FROM parcels WHERE id = 12 OR id = 10 OR id = 12 ORDER BY id;
--> id:20
--> 10
--> 12
SELECT id FROM parcels WHERE id = 10 OR depot_id = 1 OR depot_id IS NULL;
--> id:20
--> 10
--> 11
--> 13
SELECT id FROM parcels WHERE depot_id = 1 ORDER BY id DESC;
--> id:20
--> 11
--> 10
SELECT id FROM parcels WHERE depot_id < 9;
--> id:20
--> 10
--> 11
--> 12
SELECT depot_id FROM parcels ORDER BY depot_id DESC LIMIT 2;
--> depot_id:23
--> NULL
--> 9
SELECT depot_id FROM parcels ORDER BY depot_id NULLS FIRST LIMIT 2;
--> depot_id:23
--> NULL
--> 1
SELECT * FROM events WHERE parcel_id = 12 AND number >= 2 ORDER BY number DESC;
--> parcel_id:20 number:23 kind:25
--> 12|3|out
--> 12|2|NULL
SELECT * FROM events WHERE parcel_id IN (12, 10) AND number = 2 ORDER BY parcel_id, number;
--> parcel_id:20 number:23 kind:25
--> 10|2|out
--> 12|2|NULL
SELECT * FROM events WHERE parcel_id IN (12, 10) ORDER BY number DESC, parcel_id LIMIT 3;
--> parcel_id:20 number:23 kind:25
--> 12|3|out
--> 10|2|out
--> 12|2|NULL
SELECT * FROM events WHERE (parcel_id, number) > (10, 1) ORDER BY parcel_id, number LIMIT 3;
--> parcel_id:20 number:23 kind:25
--> 10|2|out
--> 11|1|in
--> 12|1|in
SELECT * FROM events WHERE (number, parcel_id) IN ((1, 12), (2, 10), (7, 10));
--> parcel_id:20 number:23 kind:25
--> 10|2|out
--> 12|1|in
SELECT * FROM events WHERE (parcel_id, kind) IN (SELECT id, 'in' FROM parcels WHERE id < 12);
--> parcel_id:20 number:23 kind:25
--> 10|1|in
--> 11|1|in
SELECT a, b FROM points ORDER BY a DESC, b NULLS FIRST LIMIT 4;
--> a:23 b:23
--> NULL|2
--> 3|NULL
--> 2|3
--> 2|5
SELECT a, b FROM points ORDER BY a, b DESC NULLS LAST LIMIT 4;
--> a:23 b:23
--> 1|1
--> 1|NULL
--> 2|5
--> 2|3
SELECT a, b FROM points WHERE a IN (1, 2) ORDER BY a DESC, b NULLS FIRST;
--> a:23 b:23
--> 2|3
--> 2|5
--> 1|NULL
--> 1|1
SELECT id FROM points WHERE a = 1 AND b IS NULL;
--> id:23
--> 2
SELECT id FROM points WHERE a > 1 AND a <= 3;
--> id:23
--> 3
--> 5
--> 6
SELECT id FROM points WHERE lower(name) = 'c';
--> id:23
--> 3
SELECT id FROM points WHERE lower(name) IS NULL;
--> id:23
--> 4
--> 5
SELECT id FROM points WHERE lower(name) LIKE 'c%';
--> id:23
--> 3
--> 6
SELECT id FROM points WHERE b = 3 AND a = 2;
--> id:23
--> 5
SELECT id FROM points WHERE b = 1 AND a >= 1;
--> id:23
--> 1
SELECT min(a), max(a) FROM points;
--> min:23 max:23
--> 1|3
SELECT min(b), max(b) FROM points WHERE a = 1;
--> min:23 max:23
--> 1|1
SELECT max(number) FROM events WHERE parcel_id = 99;
--> max:23
--> NULL
SELECT id FROM parcels ORDER BY id LIMIT 2 OFFSET 2;
--> id:20
--> 12
--> 13
SELECT id FROM parcels ORDER BY weight DESC NULLS LAST, id LIMIT ALL OFFSET 3;
--> id:20
--> 10
--> 12
SELECT id FROM parcels ORDER BY id LIMIT 0;
--> id:20
SELECT label FROM parcels ORDER BY label FETCH FIRST 1 ROWS WITH TIES;
--> label:1043
--> ab
--> ab
SELECT count(*) FROM (SELECT FROM generate_series(1, 3000) i ORDER BY i % 10 DESC FETCH FIRST 5 ROWS WITH TIES) s;
--> count:20
--> 300
SELECT count(*), max(i) FROM (SELECT i FROM generate_series(3000, 1, -1) i ORDER BY i / 7 OFFSET 10 FETCH FIRST 4 ROWS WITH TIES) s;
--> count:20 max:23
--> 10|20
SELECT count(*) FROM (SELECT FROM (SELECT i % 10 a, i FROM generate_series(1, 3000) i ORDER BY 1, 2) s ORDER BY a FETCH FIRST 5 ROWS WITH TIES) s;
--> count:20
--> 300
SELECT id AS weight FROM parcels ORDER BY weight DESC;
--> weight:20
--> 14
--> 13
--> 12
--> 11
--> 10
SELECT id FROM parcels ORDER BY -id, 1;
--> id:20
--> 14
--> 13
--> 12
--> 11
--> 10
SELECT id FROM parcels ORDER BY id USING >;
--> id:20
--> 14
--> 13
--> 12
--> 11
--> 10
SELECT x FROM generate_series(1, 1000) x ORDER BY x % 7, x DESC LIMIT 3 OFFSET 1;
--> x:23
--> 987
--> 980
--> 973
SELECT DISTINCT is_fragile FROM parcels ORDER BY 1;
--> is_fragile:16
--> f
--> t
--> NULL
SELECT DISTINCT ON (parcel_id) parcel_id, kind FROM events ORDER BY parcel_id, number DESC;
--> parcel_id:20 kind:25
--> 10|out
--> 11|in
--> 12|out
SELECT id FROM parcels WHERE id = 10 FOR UPDATE;
--> id:20
--> 10
SELECT p.id FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id ORDER BY weight, 1 LIMIT 1 FOR SHARE OF p SKIP LOCKED;
--> id:20
--> 10
SELECT tableoid::regclass, public.depots.name FROM depots WHERE id = 1;
--> tableoid:2205 name:25
--> depots|hub
TABLE depots;
--> id:23 name:25 region:25 parent_id:23
--> 1|hub|east|NULL
--> 2|port|east|1
--> 3|mill|west|1
--> 4|dock|NULL|2
SELECT id FROM parcels LIMIT -1;
--> ERROR 2201W
SELECT id FROM parcels OFFSET -1;
--> ERROR 2201X
SELECT id FROM parcels LIMIT id;
--> ERROR 42P10
SELECT id FROM parcels ORDER BY 2;
--> ERROR 42P10
SELECT id, weight AS id FROM parcels ORDER BY id;
--> ERROR 42702
SELECT DISTINCT label FROM parcels ORDER BY id;
--> ERROR 42P10
SELECT DISTINCT ON (label) id FROM parcels ORDER BY id;
--> ERROR 42P10
SELECT count(*) FROM parcels FOR UPDATE;
--> ERROR 0A000
SELECT 1 FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id FOR UPDATE;
--> ERROR 0A000
SELECT parcels.id FROM parcels p;
--> ERROR 42P01
SELECT * FROM missing_table;
--> ERROR 42P01
SELECT '1'::json ORDER BY 1;
--> ERROR 42883

-- Keys without a time zone, compared with instants around changes of offset.
CREATE TABLE times (at timestamp PRIMARY KEY, day date);
--> CREATE TABLE
CREATE INDEX ON times (day);
--> CREATE INDEX
INSERT INTO times SELECT t, t FROM unnest('{2021-03-13, 2021-11-06}'::timestamp[]) d, generate_series(d, d + '3 days', '30 minutes') t;
--> INSERT 0 290
INSERT INTO times VALUES ('infinity', 'infinity');
--> INSERT 0 1
SET TIME ZONE 'America/New_York';
--> SET
SELECT x, (SELECT count(*) FROM times WHERE at > x), (SELECT count(*) FROM times WHERE at <= x), (SELECT count(*) FROM times WHERE at = x), (SELECT count(*) FROM times WHERE day >= x), (SELECT count(*) FROM times WHERE day < x::timestamp) FROM unnest('{2021-03-14 07:45Z, 2021-03-15 04:00Z, 2021-11-07 05:30Z, 2021-11-07 06:30Z, infinity}'::timestamptz[]) x;
--> x:1184 count:20 count:20 count:20 count:20 count:20
--> 2021-03-14 03:45:00-04|235|56|0|195|96
--> 2021-03-15 00:00:00-04|194|97|1|195|96
--> 2021-11-07 01:30:00-04|96|195|0|50|241
--> 2021-11-07 01:30:00-05|94|197|1|50|241
--> infinity|0|291|1|1|290
