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

SELECT count(*), count(weight), sum(weight), min(label), bool_or(is_fragile), count(DISTINCT label), count(*) FILTER (WHERE id > 11) FROM parcels;
--> count:20 count:20 sum:1700 min:25 bool_or:16 count:20 count:20
--> 5|4|12.50|ab|t|3|3
SELECT count(*), sum(id), array_agg(id) FROM parcels WHERE false;
--> count:20 sum:1700 array_agg:1016
--> 0|NULL|NULL
SELECT depot_id, count(*) FROM parcels WHERE id < 0 GROUP BY 1;
--> depot_id:23 count:20
SELECT depot_id, count(*), string_agg(label, ',' ORDER BY id DESC) FROM parcels GROUP BY depot_id;
--> depot_id:23 count:20 string_agg:25
--> 1|2|abc,ab
--> 2|1|b
--> 9|1|ab
--> NULL|1|NULL
SELECT parcel_id, max(number) FROM events GROUP BY parcel_id HAVING count(*) > 1 AND parcel_id > 0 ORDER BY parcel_id DESC;
--> parcel_id:20 max:23
--> 12|3
--> 10|2
SELECT id % 2 + 1 AS parity, sum(id) FROM parcels GROUP BY id % 2 ORDER BY sum(id);
--> parity:20 sum:1700
--> 2|24
--> 1|36
SELECT upper(label) AS u, array_agg(DISTINCT is_fragile) FROM parcels GROUP BY u;
--> u:25 array_agg:1000
--> ABC|{f}
--> AB|{f,t}
--> B|{NULL}
--> NULL|{t}
SELECT d.*, count(p.id) FROM depots d LEFT JOIN parcels p ON p.depot_id = d.id GROUP BY d.id;
--> id:23 name:25 region:25 parent_id:23 count:20
--> 1|hub|east|NULL|2
--> 2|port|east|1|1
--> 3|mill|west|1|0
--> 4|dock|NULL|2|0
SELECT p.id, count(*) FROM parcels p JOIN events e ON e.parcel_id = p.id GROUP BY p.id ORDER BY p.id LIMIT 2;
--> id:20 count:20
--> 10|2
--> 11|1
SELECT 1 FROM parcels HAVING true;
--> ?column?:23
--> 1
SELECT unnest(ARRAY[1, 2]), count(*) FROM parcels GROUP BY 1;
--> unnest:23 count:20
--> 1|5
--> 2|5
SELECT parcel_id, kind, count(*), grouping(parcel_id, kind) FROM events GROUP BY ROLLUP (parcel_id, kind);
--> parcel_id:20 kind:25 count:20 grouping:23
--> 10|NULL|2|1
--> 10|in|1|0
--> 10|out|1|0
--> 11|NULL|1|1
--> 11|in|1|0
--> 12|NULL|1|0
--> 12|NULL|3|1
--> 12|in|1|0
--> 12|out|1|0
--> NULL|NULL|6|3
SELECT region, parent_id, sum(id) FROM depots GROUP BY CUBE (region, parent_id) HAVING region IS NULL;
--> region:25 parent_id:23 sum:20
--> NULL|1|5
--> NULL|2|4
--> NULL|2|4
--> NULL|NULL|1
--> NULL|NULL|10
--> NULL|NULL|4
SELECT kind, count(*) FROM events WHERE false GROUP BY GROUPING SETS ((), kind, ());
--> kind:25 count:20
--> NULL|0
--> NULL|0
SELECT count(*) FROM events GROUP BY ();
--> count:20
--> 6
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY id), percentile_disc(0.5) WITHIN GROUP (ORDER BY label DESC), mode() WITHIN GROUP (ORDER BY label), percentile_cont(ARRAY[0, 0.9]) WITHIN GROUP (ORDER BY weight) FROM parcels;
--> percentile_cont:701 percentile_disc:1043 mode:1043 percentile_cont:1022
--> 11|abc|ab|{1.5,5.500000000000001}
SELECT id, count(*) FROM parcels;
--> ERROR 42803
SELECT label FROM parcels GROUP BY depot_id;
--> ERROR 42803
SELECT 1 FROM parcels WHERE count(*) > 1;
--> ERROR 42803
SELECT sum(count(*)) FROM parcels;
--> ERROR 42803
SELECT count(*) FROM parcels GROUP BY 1;
--> ERROR 42803
SELECT array_agg(DISTINCT id ORDER BY label) FROM parcels;
--> ERROR 42P10
SELECT grouping(id) FROM parcels GROUP BY label;
--> ERROR 42803

SELECT id, row_number() OVER w, rank() OVER v, dense_rank() OVER v, percent_rank() OVER v, cume_dist() OVER v, ntile(3) OVER w FROM parcels WINDOW w AS (ORDER BY id DESC), v AS (ORDER BY weight);
--> id:20 row_number:20 rank:20 dense_rank:20 percent_rank:701 cume_dist:701 ntile:23
--> 10|5|1|1|0|0.2|3
--> 11|4|2|2|0.25|0.6|2
--> 12|3|5|4|1|1|2
--> 13|2|2|2|0.25|0.6|1
--> 14|1|4|3|0.75|0.8|1
SELECT parcel_id, number, lag(kind) OVER w, lead(number, 2, -1) OVER w, first_value(kind) OVER w, last_value(kind) OVER w, nth_value(number, 2) OVER w FROM events WINDOW w AS (PARTITION BY parcel_id ORDER BY number);
--> parcel_id:20 number:23 lag:25 lead:23 first_value:25 last_value:25 nth_value:23
--> 10|1|NULL|-1|in|in|NULL
--> 10|2|in|-1|in|out|2
--> 11|1|NULL|-1|in|in|NULL
--> 12|1|NULL|3|in|in|NULL
--> 12|2|in|-1|in|NULL|2
--> 12|3|NULL|-1|in|out|2
SELECT id, sum(id) OVER (), sum(id) OVER (ORDER BY weight), count(*) FILTER (WHERE is_fragile) OVER (PARTITION BY label) FROM parcels;
--> id:20 sum:1700 sum:1700 count:20
--> 10|60|10|1
--> 11|60|34|0
--> 12|60|60|0
--> 13|60|34|1
--> 14|60|48|1
SELECT id, sum(id) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), max(id) OVER (w ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), min(id) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM parcels WINDOW w AS (ORDER BY id);
--> id:20 sum:1700 max:20 min:20
--> 10|21|NULL|11
--> 11|33|NULL|12
--> 12|36|10|13
--> 13|39|11|14
--> 14|27|12|NULL
SELECT id, sum(id) OVER (ORDER BY weight RANGE BETWEEN 0.5 PRECEDING AND 0.5 FOLLOWING), sum(id) OVER (ORDER BY depot_id DESC RANGE BETWEEN 1 FOLLOWING AND 8 FOLLOWING), sum(id) OVER (ORDER BY weight GROUPS 1 PRECEDING) FROM parcels;
--> id:20 sum:1700 sum:1700 sum:1700
--> 10|34|NULL|10
--> 11|34|NULL|34
--> 12|12|21|26
--> 13|34|13|34
--> 14|14|33|38
SELECT id, sum(id) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW), sum(id) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE GROUP), sum(id) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE TIES) FROM parcels WINDOW w AS (ORDER BY weight);
--> id:20 sum:1700 sum:1700 sum:1700
--> 10|NULL|NULL|10
--> 11|23|10|21
--> 12|48|48|60
--> 13|21|10|23
--> 14|34|34|48
SELECT d, count(*) OVER (ORDER BY d RANGE '1 day' PRECEDING) FROM (VALUES (date '2020-01-01'), ('2020-01-02'), ('2020-01-04')) v(d);
--> d:1082 count:20
--> 2020-01-01|1
--> 2020-01-02|2
--> 2020-01-04|1
SELECT parcel_id, sum(count(*)) OVER (ORDER BY parcel_id) FROM events GROUP BY parcel_id;
--> parcel_id:20 sum:1700
--> 10|2
--> 11|3
--> 12|6
SELECT * FROM (SELECT parcel_id, number, row_number() OVER (PARTITION BY parcel_id ORDER BY number DESC) AS n FROM events) s WHERE n = 1 AND parcel_id > 10;
--> parcel_id:20 number:23 n:20
--> 11|1|1
--> 12|3|1
SELECT * FROM (SELECT id, count(*) OVER () AS n FROM parcels) s WHERE id = 10;
--> id:20 n:20
--> 10|5
SELECT row_number() FROM parcels;
--> ERROR 42809
SELECT 1 FROM parcels WHERE row_number() OVER () = 1;
--> ERROR 42P20
SELECT sum(row_number() OVER ()) OVER () FROM parcels;
--> ERROR 42P20
SELECT sum(id) OVER missing FROM parcels;
--> ERROR 42704
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM parcels;
--> ERROR 22013
SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM parcels;
--> ERROR 42P20
SELECT ntile(0) OVER () FROM parcels;
--> ERROR 22014
SELECT a, b, count(*) FROM (SELECT parcel_id AS a, parcel_id AS b FROM events) s GROUP BY ROLLUP (a, b);
--> a:20 b:20 count:20
--> 10|10|2
--> 10|NULL|2
--> 11|11|1
--> 11|NULL|1
--> 12|12|3
--> 12|NULL|3
--> NULL|NULL|6
SELECT label FROM (SELECT * FROM parcels) s GROUP BY id;
--> ERROR 42803
SELECT x, min(y) OVER w, sum(y) OVER w, sum(x) OVER w, avg(y) OVER w, count(y) FILTER (WHERE x > 2) OVER w FROM (SELECT x, nullif(x * 7 % 5, 0) * 1.5 AS y FROM generate_series(1, 12) x) s WINDOW w AS (ORDER BY x ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING);
--> x:23 min:1700 sum:1700 sum:20 avg:1700 count:20
--> 10|1.5|9.0|38|3.0000000000000000|3
--> 11|3.0|13.5|42|4.5000000000000000|3
--> 12|3.0|9.0|33|4.5000000000000000|2
--> 1|3.0|9.0|3|4.5000000000000000|0
--> 2|1.5|10.5|6|3.5000000000000000|1
--> 3|1.5|15.0|10|3.7500000000000000|2
--> 4|1.5|12.0|14|4.0000000000000000|2
--> 5|1.5|9.0|18|3.0000000000000000|3
--> 6|3.0|13.5|22|4.5000000000000000|3
--> 7|1.5|10.5|26|3.5000000000000000|3
--> 8|1.5|15.0|30|3.7500000000000000|4
--> 9|1.5|12.0|34|4.0000000000000000|3
