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
