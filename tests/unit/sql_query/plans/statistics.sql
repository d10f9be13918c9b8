CREATE TABLE parcels (id int PRIMARY KEY, status text, customer_id int, depot_id int, day int, code text, note text);
--> CREATE TABLE
CREATE TABLE customers (id int PRIMARY KEY, country text);
--> CREATE TABLE
CREATE INDEX ON parcels (status);
--> CREATE INDEX
CREATE INDEX ON parcels (customer_id);
--> CREATE INDEX
CREATE INDEX ON parcels (depot_id, day);
--> CREATE INDEX
CREATE INDEX ON parcels (day);
--> CREATE INDEX
CREATE INDEX open_codes ON parcels (code) WHERE status IN ('lost', 'returned');
--> CREATE INDEX
CREATE INDEX open_days ON parcels (day) WHERE status NOT IN ('delivered', 'returned');
--> CREATE INDEX
CREATE INDEX open_notes ON parcels (note) WHERE status <> 'delivered';
--> CREATE INDEX
INSERT INTO parcels SELECT i, CASE WHEN i % 1000 = 1 THEN 'lost' WHEN i % 23 = 0 THEN 'returned' ELSE 'delivered' END,
  CASE WHEN i % 2 = 0 THEN 1 ELSE i % 2000 END, i % 29, i / 20, md5(i::text), 'note ' || i FROM generate_series(1, 20000) i;
--> INSERT 0 20000
INSERT INTO customers SELECT i, CASE WHEN i % 500 = 0 THEN 'IS' ELSE 'DE' END FROM generate_series(1, 2000) i;
--> INSERT 0 2000
ANALYZE;
--> ANALYZE
-- The values decide the index.
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'delivered' AND customer_id = 711;
--> Index Scan using parcels_customer_id_idx on parcels
-->   Index Cond: (parcels.customer_id = 711)
-->   Filter: (parcels.status = 'delivered')
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'lost' AND customer_id = 1;
--> Index Scan using parcels_status_idx on parcels
-->   Index Cond: (parcels.status = 'lost')
-->   Filter: (parcels.customer_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'delivered';
--> Seq Scan on parcels
-->   Filter: (parcels.status = 'delivered')
EXPLAIN (COSTS OFF) SELECT count(*) FROM parcels WHERE status = 'delivered';
--> Aggregate
-->   ->  Index Only Scan using parcels_status_idx on parcels
-->         Index Cond: (parcels.status = 'delivered')
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'returned' AND depot_id = 3;
--> Index Scan using parcels_status_idx on parcels
-->   Index Cond: (parcels.status = 'returned')
-->   Intersected With: parcels_depot_id_day_idx
-->   Filter: (parcels.depot_id = 3)
-->   ->  Index Only Scan using parcels_depot_id_day_idx on parcels
-->         Index Cond: (parcels.depot_id = 3)
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'returned' AND code LIKE 'ab%';
--> Index Scan using open_codes on parcels
-->   Index Cond: (parcels.code ~~ 'ab%')
-->   Index Filter: (parcels.code ~~ 'ab%')
-->   Filter: (parcels.status = 'returned')
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'lost' ORDER BY day LIMIT 1;
--> Limit
-->   ->  Index Scan using open_days on parcels
-->         Filter: (parcels.status = 'lost')
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status NOT IN ('delivered', 'lost') AND note = '';
--> Index Scan using open_notes on parcels
-->   Index Cond: (parcels.note = '')
-->   Filter: (NOT (parcels.status = ANY ('{delivered,lost}')))
-- A writer prefers the smaller read-set to the faster scan.
EXPLAIN (COSTS OFF) UPDATE parcels SET note = '' WHERE customer_id = 1;
--> Update on parcels
-->   ->  Index Scan using parcels_customer_id_idx on parcels
-->         Index Cond: (parcels.customer_id = 1)
-- Paging.
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE customer_id = 1 ORDER BY day DESC LIMIT 10;
--> Limit
-->   ->  Index Scan Backward using parcels_day_idx on parcels
-->         Filter: (parcels.customer_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE customer_id = 711 ORDER BY day DESC LIMIT 10;
--> Limit
-->   ->  Sort
-->         Sort Key: parcels.day DESC
-->         ->  Index Scan using parcels_customer_id_idx on parcels
-->               Index Cond: (parcels.customer_id = 711)
EXPLAIN (COSTS OFF) SELECT * FROM parcels ORDER BY day DESC, note LIMIT 10;
--> Limit
-->   ->  Incremental Sort
-->         Sort Key: parcels.day DESC, parcels.note
-->         ->  Index Scan Backward using parcels_day_idx on parcels
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE status = 'returned' AND id > 9000 ORDER BY id LIMIT 10;
--> Limit
-->   ->  Index Scan using parcels_status_idx on parcels
-->         Index Cond: ((parcels.status = 'returned') AND (parcels.id > 9000))
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE day > 500 OR day = 500 AND id > 10003 ORDER BY day, id LIMIT 10;
--> Limit
-->   ->  Index Scan using parcels_day_idx on parcels
-->         Index Cond: ((parcels.day > 500) OR ((parcels.day = 500) AND (parcels.id > 10003)))
-->         Index Filter: ((parcels.day > 500) OR ((parcels.day = 500) AND (parcels.id > 10003)))
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE depot_id IN (1, 2) ORDER BY day, id LIMIT 10;
--> Limit
-->   ->  Merging Index Scan using parcels_depot_id_day_idx on parcels
-->         Index Cond: (parcels.depot_id = ANY ('{1,2}'))
EXPLAIN (COSTS OFF) SELECT day FROM parcels UNION ALL SELECT id FROM customers ORDER BY 1 LIMIT 10;
--> Limit
-->   ->  Merge Append
-->         ->  Index Only Scan using parcels_day_idx on parcels
-->         ->  Seq Scan on customers
-- The matches are at the far end of the order.
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE day > 960 ORDER BY id LIMIT 10;
--> Limit
-->   ->  Sort
-->         Sort Key: parcels.id
-->         ->  Index Scan using parcels_day_idx on parcels
-->               Index Cond: (parcels.day > 960)
-- A join starts at its most selective input.
EXPLAIN (COSTS OFF) SELECT note FROM parcels p JOIN customers c ON c.id = customer_id WHERE country = 'IS' AND status = 'delivered';
--> Nested Loop
-->   ->  Seq Scan on customers c
-->         Filter: (c.country = 'IS')
-->   ->  Adaptive Hash Lookup
-->         Hash Cond: (p.customer_id) = (c.id)
-->         Build Filter: (p.status = 'delivered')
-->         ->  Seq Scan on parcels p
-->         ->  Index Scan using parcels_customer_id_idx on parcels p
-->               Index Cond: (c.id = p.customer_id)
-->               Filter: (p.status = 'delivered')
EXPLAIN (COSTS OFF) SELECT note FROM parcels p JOIN customers c ON c.id = customer_id WHERE country = 'DE' AND status = 'lost';
--> Nested Loop
-->   ->  Index Scan using parcels_status_idx on parcels p
-->         Index Cond: (p.status = 'lost')
-->   ->  Adaptive Hash Lookup
-->         Hash Cond: (c.id) = (p.customer_id)
-->         Build Filter: (c.country = 'DE')
-->         ->  Seq Scan on customers c
-->         ->  Index Scan using customers_pkey on customers c
-->               Index Cond: (c.id = p.customer_id)
-->               Filter: (c.country = 'DE')
EXPLAIN (COSTS OFF) SELECT note FROM parcels p LEFT JOIN customers c ON c.id = customer_id WHERE status = 'lost';
--> Index Scan using parcels_status_idx on parcels p
-->   Index Cond: (p.status = 'lost')
-- An ordered scan that finds its matches late gives way to the other plan.
EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT p.id FROM parcels p JOIN parcels q ON q.id = p.id WHERE q.day < 30 ORDER BY p.id DESC LIMIT 3;
--> Limit (actual rows=3 loops=1)
-->   ->  Early Stop With Fallback (actual rows=3 loops=1)
-->         ->  Nested Loop (actual rows=0 loops=1)
-->               ->  Index Scan Backward using parcels_pkey on parcels p (actual rows=4006 loops=1)
-->               ->  Adaptive Hash Lookup (actual rows=0 loops=4006)
-->                     Hash Cond: (q.id) = (p.id)
-->                     ->  Index Only Scan using parcels_day_idx on parcels q (actual rows=599 loops=1)
-->                           Index Cond: (q.day < 30)
-->                     ->  Index Scan using parcels_pkey on parcels q (actual rows=0 loops=94)
-->                           Index Cond: (q.id = p.id)
-->                           Filter: (q.day < 30)
-->         ->  Sort (actual rows=3 loops=1)
-->               Sort Key: p.id DESC
-->               ->  Nested Loop (actual rows=599 loops=1)
-->                     ->  Index Only Scan using parcels_day_idx on parcels q (actual rows=599 loops=1)
-->                           Index Cond: (q.day < 30)
-->                     ->  Adaptive Hash Lookup (actual rows=1 loops=599)
-->                           Hash Cond: (p.id) = (q.id)
-->                           ->  Index Only Scan using parcels_status_idx on parcels p (never executed)
-->                           ->  Index Scan using parcels_pkey on parcels p (actual rows=1 loops=599)
-->                                 Index Cond: (q.id = p.id)
SELECT p.id FROM parcels p JOIN parcels q ON q.id = p.id WHERE q.day < 30 ORDER BY p.id DESC LIMIT 3;
--> id:23
--> 599
--> 598
--> 597
-- The rows that the first plan has yielded are not repeated.
EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT p.id FROM parcels p JOIN parcels q ON q.id = p.id WHERE q.day < 30 OR q.day = 1000 ORDER BY p.id DESC LIMIT 3;
--> Limit (actual rows=3 loops=1)
-->   ->  Early Stop With Fallback (actual rows=3 loops=1)
-->         ->  Nested Loop (actual rows=1 loops=1)
-->               ->  Index Scan Backward using parcels_pkey on parcels p (actual rows=380 loops=1)
-->               ->  Adaptive Hash Lookup (actual rows=0 loops=380)
-->                     Hash Cond: (q.id) = (p.id)
-->                     Build Filter: ((q.day < 30) OR (q.day = 1000))
-->                     ->  Index Only Scan using parcels_day_idx on parcels q (actual rows=6025 loops=1)
-->                           Index Cond: ((q.day < 30) OR (q.day = 1000))
-->                     ->  Index Scan using parcels_pkey on parcels q (actual rows=0 loops=380)
-->                           Index Cond: (q.id = p.id)
-->                           Filter: ((q.day < 30) OR (q.day = 1000))
-->         ->  Sort (actual rows=3 loops=1)
-->               Sort Key: p.id DESC
-->               ->  Nested Loop (actual rows=600 loops=1)
-->                     ->  Index Only Scan using parcels_day_idx on parcels q (actual rows=600 loops=1)
-->                           Index Cond: ((q.day < 30) OR (q.day = 1000))
-->                           Filter: ((q.day < 30) OR (q.day = 1000))
-->                     ->  Adaptive Hash Lookup (actual rows=1 loops=600)
-->                           Hash Cond: (p.id) = (q.id)
-->                           ->  Index Only Scan using parcels_status_idx on parcels p (never executed)
-->                           ->  Index Scan using parcels_pkey on parcels p (actual rows=1 loops=600)
-->                                 Index Cond: (q.id = p.id)
SELECT p.id FROM parcels p JOIN parcels q ON q.id = p.id WHERE q.day < 30 OR q.day = 1000 ORDER BY p.id DESC LIMIT 3;
--> id:23
--> 20000
--> 599
--> 598
-- Terms that all alternatives share, and what each table's alternatives imply.
EXPLAIN (COSTS OFF) SELECT id FROM parcels WHERE (depot_id = 3 AND note > 'n') OR (depot_id = 3 AND code > 'f') ORDER BY day LIMIT 3;
--> Limit
-->   ->  Index Scan using parcels_depot_id_day_idx on parcels
-->         Index Cond: (parcels.depot_id = 3)
-->         Filter: ((parcels.note > 'n') OR (parcels.code > 'f'))
EXPLAIN (COSTS OFF) SELECT p.id FROM parcels p JOIN customers c ON c.id = p.depot_id WHERE (p.day = 5 AND c.country = 'DE') OR (p.day = 900 AND c.id > 7);
--> Nested Loop
-->   ->  Index Scan using parcels_day_idx on parcels p
-->         Index Cond: ((p.day = 5) OR (p.day = 900))
-->   ->  Adaptive Hash Lookup
-->         Hash Cond: (c.id) = (p.depot_id)
-->         Build Filter: ((c.country = 'DE') OR (c.id > 7))
-->         Probe Filter: (((p.day = 5) AND (c.country = 'DE')) OR ((p.day = 900) AND (c.id > 7)))
-->         ->  Seq Scan on customers c
-->         ->  Index Scan using customers_pkey on customers c
-->               Index Cond: (c.id = p.depot_id)
-->               Filter: ((((p.day = 5) AND (c.country = 'DE')) OR ((p.day = 900) AND (c.id > 7))) AND ((c.country = 'DE') OR (c.id > 7)))
-- Two lists on one index.
EXPLAIN (COSTS OFF) SELECT count(*) FROM parcels WHERE depot_id IN (1, 2) AND day IN (7, 900);
--> Aggregate
-->   ->  Index Only Scan using parcels_depot_id_day_idx on parcels
-->         Index Cond: ((parcels.depot_id = ANY ('{1,2}')) AND (parcels.day = ANY ('{7,900}')))
-- A page of groups, and a page by row number.
EXPLAIN (COSTS OFF) SELECT p.id, c.country, count(*) FROM parcels p LEFT JOIN customers c ON c.id = p.customer_id GROUP BY 1, 2 ORDER BY 1 DESC LIMIT 3;
--> Limit
-->   ->  GroupAggregate
-->         Group Key: p.id, c.country
-->         ->  Incremental Sort
-->               Sort Key: p.id DESC, c.country
-->               ->  Nested Loop Left Join
-->                     ->  Index Scan Backward using parcels_pkey on parcels p
-->                     ->  Adaptive Hash Lookup
-->                           Hash Cond: (c.id) = (p.customer_id)
-->                           ->  Seq Scan on customers c
-->                           ->  Index Scan using customers_pkey on customers c
-->                                 Index Cond: (c.id = p.customer_id)
EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT * FROM (SELECT id, row_number() OVER (ORDER BY day DESC) n FROM parcels) s WHERE n BETWEEN 11 AND 20;
--> Limit (actual rows=10 loops=1)
-->   Filter: ((row_number() OVER (?) >= 11) AND (row_number() OVER (?) <= 20))
-->   ->  WindowAgg (actual rows=20 loops=1)
-->         ->  Index Only Scan Backward using parcels_day_idx on parcels (actual rows=20 loops=1)
-- The prefixes of patterns.
EXPLAIN (COSTS OFF) SELECT id FROM parcels WHERE status = 'returned' AND code ~ '^ab?c';
--> Index Scan using open_codes on parcels
-->   Index Cond: (parcels.code ~ '^ab?c')
-->   Index Filter: (parcels.code ~ '^ab?c')
-->   Filter: (parcels.status = 'returned')
EXPLAIN (COSTS OFF) SELECT id FROM parcels WHERE status = 'returned' AND code ILIKE '12a%';
--> Index Scan using open_codes on parcels
-->   Index Cond: (parcels.code ~~* '12a%')
-->   Index Filter: (parcels.code ~~* '12a%')
-->   Filter: (parcels.status = 'returned')
-- The equalities of EXISTS select the keys, and the whole of it is still tested.
EXPLAIN (COSTS OFF) SELECT id FROM customers c WHERE EXISTS (SELECT FROM parcels WHERE customer_id = c.id AND status = 'lost' AND note > c.country);
--> Index Scan using customers_pkey on customers c
-->   Index Cond: (c.id = ANY (SubPlan 2))
-->   Filter: EXISTS(SubPlan 1)
-->   SubPlan 2
-->     ->  Index Scan using parcels_status_idx on parcels
-->           Index Cond: (parcels.status = 'lost')
-->   SubPlan 1
-->     ->  Adaptive Hash Lookup
-->           Hash Cond: (parcels.customer_id) = (c.id)
-->           Probe Filter: (parcels.note > c.country)
-->           ->  Index Scan using parcels_status_idx on parcels
-->                 Index Cond: (parcels.status = 'lost')
-->           ->  Index Scan using parcels_customer_id_idx on parcels
-->                 Index Cond: (parcels.customer_id = c.id)
-->                 Filter: ((parcels.status = 'lost') AND (parcels.note > c.country))
-- Extremes of a union, and a grouped join that nothing reads.
EXPLAIN (COSTS OFF) SELECT max(id) FROM (SELECT id FROM parcels UNION ALL SELECT id FROM customers) s;
--> Aggregate
-->   ->  Limit
-->         ->  Merge Append
-->               ->  Index Scan Backward using parcels_pkey on parcels
-->               ->  Index Scan Backward using customers_pkey on customers
EXPLAIN (COSTS OFF) SELECT c.id FROM customers c LEFT JOIN (SELECT customer_id, count(*) FROM parcels GROUP BY 1) s ON s.customer_id = c.id;
--> Seq Scan on customers c
-- A projection is computed only for the rows that a page may keep.
SELECT * FROM (SELECT id, note, 1 / (id - 20000) FROM parcels) s ORDER BY note LIMIT 1;
--> id:23 note:25 ?column?:23
--> 1|note 1|0
-- An index serves a condition on its second key if its first has few values.
CREATE TABLE visits (id int PRIMARY KEY, site int, state int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON visits (site DESC, state);
--> CREATE INDEX
INSERT INTO visits SELECT i, nullif(i % 4, 0), i / 4 FROM generate_series(1, 8000) i;
--> INSERT 0 8000
ANALYZE visits;
--> ANALYZE
EXPLAIN (COSTS OFF) SELECT * FROM visits WHERE state IN (7, 9) ORDER BY site, state DESC;
--> Index Only Scan Backward using visits_site_state_idx on visits
-->   Index Cond: (visits.state = ANY ('{7,9}'))
-->   Skipped Key: visits.site
SELECT * FROM visits WHERE state IN (7, 9) ORDER BY site, state DESC;
--> id:23 site:23 state:23
--> 37|1|9
--> 29|1|7
--> 38|2|9
--> 30|2|7
--> 39|3|9
--> 31|3|7
--> 36|NULL|9
--> 28|NULL|7
SELECT * FROM visits WHERE state = 7;
--> id:23 site:23 state:23
--> 28|NULL|7
--> 29|1|7
--> 30|2|7
--> 31|3|7
