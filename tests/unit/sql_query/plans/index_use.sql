CREATE TABLE depots (id int PRIMARY KEY, name text NOT NULL, region text, parent_id int);
--> CREATE TABLE
CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int, weight numeric, label varchar(10), is_fragile boolean);
--> CREATE TABLE
CREATE INDEX ON parcels (depot_id);
--> CREATE INDEX
CREATE TABLE events (parcel_id bigint, number int, kind text, PRIMARY KEY (parcel_id, number));
--> CREATE TABLE

EXPLAIN (COSTS OFF) UPDATE parcels SET weight = weight + 1 WHERE id = 1;
--> Update on parcels
-->   ->  Index Scan using parcels_pkey on parcels
-->         Index Cond: (parcels.id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM events WHERE parcel_id = 1 ORDER BY number DESC LIMIT 10;
--> Limit
-->   ->  Index Scan Backward using events_pkey on events
-->         Index Cond: (events.parcel_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM events WHERE parcel_id = 1 ORDER BY kind DESC LIMIT 10;
--> Limit
-->   ->  Sort
-->         Sort Key: events.kind DESC
-->         ->  Index Scan using events_pkey on events
-->               Index Cond: (events.parcel_id = 1)
EXPLAIN (COSTS OFF) DELETE FROM events WHERE parcel_id >= 1 AND parcel_id < 9 AND kind = 'in';
--> Delete on events
-->   ->  Index Scan using events_pkey on events
-->         Index Cond: ((events.parcel_id >= 1) AND (events.parcel_id < 9))
-->         Filter: (events.kind = 'in')
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE depot_id = 1 ORDER BY id LIMIT 10;
--> Limit
-->   ->  Index Scan using parcels_depot_id_idx on parcels
-->         Index Cond: (parcels.depot_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM parcels ORDER BY depot_id DESC LIMIT 10;
--> Limit
-->   ->  Index Scan Backward using parcels_depot_id_idx on parcels
EXPLAIN (COSTS OFF) SELECT * FROM parcels ORDER BY depot_id;
--> Sort
-->   Sort Key: parcels.depot_id
-->   ->  Seq Scan on parcels
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE id IN (3, 1) ORDER BY id;
--> Index Scan using parcels_pkey on parcels
-->   Index Cond: (parcels.id = ANY ('{3,1}'))
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE id = 1 OR depot_id = 2;
--> Append
-->   ->  Index Scan using parcels_pkey on parcels
-->         Index Cond: (parcels.id = 1)
-->   ->  Index Scan using parcels_depot_id_idx on parcels
-->         Index Cond: (parcels.depot_id = 2)
-->         Index Filter: (NOT COALESCE((parcels.id = 1), false))
EXPLAIN (COSTS OFF) SELECT min(id), max(id) FROM parcels;
--> Aggregate
-->   ->  Append
-->         ->  Limit
-->               ->  Seq Scan on parcels
-->         ->  Limit
-->               ->  Index Scan Backward using parcels_pkey on parcels
EXPLAIN (COSTS OFF) SELECT parcel_id, count(*) FROM events GROUP BY 1;
--> GroupAggregate
-->   Group Key: events.parcel_id
-->   ->  Seq Scan on events
EXPLAIN (COSTS OFF) WITH e AS (INSERT INTO events VALUES (1, 1) ON CONFLICT DO NOTHING RETURNING parcel_id) UPDATE parcels SET weight = 1 WHERE id IN (SELECT parcel_id FROM e);
--> Update on parcels
-->   ->  Index Scan using parcels_pkey on parcels
-->         Index Cond: (parcels.id = ANY (SubPlan 1))
-->   CTE e
-->     ->  Insert on events
-->           Conflict Resolution: NOTHING
-->           ->  Result
-->   SubPlan 1
-->     ->  CTE Scan on e
EXPLAIN (COSTS OFF) WITH e AS (INSERT INTO events VALUES (1, 1) ON CONFLICT DO NOTHING RETURNING parcel_id) UPDATE parcels SET weight = 1 FROM e WHERE id = e.parcel_id;
--> Update on parcels
-->   ->  Nested Loop
-->         ->  CTE Scan on e
-->         ->  Index Scan using parcels_pkey on parcels
-->               Index Cond: (parcels.id = e.parcel_id)
-->   CTE e
-->     ->  Insert on events
-->           Conflict Resolution: NOTHING
-->           ->  Result
EXPLAIN (COSTS OFF) WITH e AS (INSERT INTO events VALUES (1, 1) ON CONFLICT DO NOTHING RETURNING parcel_id) UPDATE parcels SET weight = 1 WHERE EXISTS (SELECT FROM e WHERE parcel_id = id);
--> Update on parcels
-->   ->  Index Scan using parcels_pkey on parcels
-->         Index Cond: (parcels.id = ANY (SubPlan 2))
-->   CTE e
-->     ->  Insert on events
-->           Conflict Resolution: NOTHING
-->           ->  Result
-->   SubPlan 2
-->     ->  CTE Scan on e
EXPLAIN (COSTS OFF) DELETE FROM events WHERE (parcel_id, number) IN (SELECT parcel_id, number FROM events WHERE kind = 'in' LIMIT 100);
--> Delete on events
-->   ->  Index Scan using events_pkey on events
-->         Index Cond: (events.parcel_id, events.number = ANY (SubPlan 1))
-->   SubPlan 1
-->     ->  Limit
-->           ->  Seq Scan on events
-->                 Filter: (events.kind = 'in')
EXPLAIN (COSTS OFF) UPDATE parcels SET weight = u.weight FROM unnest('{1}'::bigint[], '{2}'::numeric[]) u(id, weight) WHERE parcels.id = u.id;
--> Update on parcels
-->   ->  Nested Loop
-->         ->  ProjectSet
-->               ->  Result
-->         ->  Adaptive Hash Lookup
-->               Hash Cond: (parcels.id) = (u.id)
-->               ->  Seq Scan on parcels
-->               ->  Index Scan using parcels_pkey on parcels
-->                     Index Cond: (parcels.id = u.id)
EXPLAIN (COSTS OFF) SELECT * FROM parcels WHERE id = 1 AND id IN (SELECT parcel_id FROM events);
--> Index Scan using parcels_pkey on parcels
-->   Index Cond: (parcels.id = 1)
-->   Filter: EXISTS(SubPlan 2)
-->   SubPlan 2
-->     ->  Adaptive Hash Lookup
-->           Hash Cond: (events.parcel_id) = (parcels.id)
-->           ->  Seq Scan on events
-->           ->  Index Scan using events_pkey on events
-->                 Index Cond: (parcels.id = events.parcel_id)
EXPLAIN (COSTS OFF) SELECT * FROM events e, depots d, parcels p WHERE e.parcel_id = p.id AND p.depot_id = d.id AND p.id = 1;
--> Nested Loop
-->   ->  Nested Loop
-->         ->  Index Scan using parcels_pkey on parcels p
-->               Index Cond: (p.id = 1)
-->         ->  Index Scan using depots_pkey on depots d
-->               Index Cond: (p.depot_id = d.id)
-->   ->  Index Scan using events_pkey on events e
-->         Index Cond: (e.parcel_id = p.id)
-->         Filter: (e.parcel_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM parcels p JOIN depots d ON d.name = p.label;
--> Nested Loop
-->   ->  Seq Scan on parcels p
-->   ->  Hash Lookup
-->         Hash Cond: (d.name) = (p.label)
-->         ->  Seq Scan on depots d
EXPLAIN (COSTS OFF) SELECT * FROM parcels p LEFT JOIN depots d ON d.id = p.depot_id ORDER BY p.id LIMIT 5;
--> Limit
-->   ->  Nested Loop Left Join
-->         ->  Seq Scan on parcels p
-->         ->  Adaptive Hash Lookup
-->               Hash Cond: (d.id) = (p.depot_id)
-->               ->  Seq Scan on depots d
-->               ->  Index Scan using depots_pkey on depots d
-->                     Index Cond: (d.id = p.depot_id)
EXPLAIN (COSTS OFF) SELECT * FROM depots d JOIN (SELECT depot_id, count(*) FROM parcels GROUP BY 1) c ON c.depot_id = d.id WHERE d.id = 1;
--> Nested Loop
-->   ->  Index Scan using depots_pkey on depots d
-->         Index Cond: (d.id = 1)
-->   ->  GroupAggregate
-->         Group Key: parcels.depot_id
-->         ->  Index Only Scan using parcels_depot_id_idx on parcels
-->               Index Cond: (parcels.depot_id = d.id)
-->               Filter: (parcels.depot_id = 1)
EXPLAIN (COSTS OFF) SELECT * FROM parcels p, LATERAL (SELECT * FROM events WHERE parcel_id = p.id ORDER BY number DESC LIMIT 1) e;
--> Nested Loop
-->   ->  Seq Scan on parcels p
-->   ->  Limit
-->         ->  Index Scan Backward using events_pkey on events
-->               Index Cond: (events.parcel_id = p.id)
EXPLAIN (COSTS OFF) SELECT (SELECT count(*) FROM depots WHERE name = label) FROM parcels;
--> Seq Scan on parcels
-->   SubPlan 1
-->     ->  Aggregate
-->           ->  Adaptive Hash Lookup
-->                 Hash Cond: (depots.name) = (parcels.label)
-->                 ->  Seq Scan on depots
-->                 ->  Seq Scan on depots
-->                       Filter: (depots.name = parcels.label)
EXPLAIN (COSTS OFF) WITH c AS (SELECT id, weight * 2 AS doubled FROM parcels) SELECT * FROM c WHERE id = 1;
--> Index Scan using parcels_pkey on parcels
-->   Index Cond: (parcels.id = 1)
CREATE TABLE times (at timestamp PRIMARY KEY);
--> CREATE TABLE
EXPLAIN (COSTS OFF) SELECT * FROM times WHERE at > now() - interval '1 hour';
--> Index Scan using times_pkey on times
-->   Index Cond: ((times.at)::timestamp with time zone > (now() - '01:00:00'))
-->   Filter: ((times.at)::timestamp with time zone > (now() - '01:00:00'))
EXPLAIN (COSTS OFF) SELECT * FROM generate_series(1, 9) a, generate_series(1, 9) b, depots WHERE id = a AND parent_id = b;
--> Nested Loop
-->   ->  Nested Loop
-->         ->  ProjectSet
-->               ->  Result
-->         ->  Adaptive Hash Lookup
-->               Hash Cond: (depots.id) = (a.a)
-->               ->  Seq Scan on depots
-->               ->  Index Scan using depots_pkey on depots
-->                     Index Cond: (depots.id = a.a)
-->   ->  Hash Lookup
-->         Hash Cond: (b.b) = (depots.parent_id)
-->         ->  ProjectSet
-->               ->  Result
EXPLAIN (COSTS OFF) SELECT * FROM depots d LEFT JOIN parcels p ON p.label = d.name WHERE d.region = 'east';
--> Hash Right Join
-->   Hash Cond: (p.label) = (d.name)
-->   ->  Seq Scan on parcels p
-->   ->  Seq Scan on depots d
-->         Filter: (d.region = 'east')
