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

CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code varchar(3) UNIQUE, amount int DEFAULT 5, doubled int GENERATED ALWAYS AS (amount * 2) STORED, tags text[]);
--> CREATE TABLE
INSERT INTO items DEFAULT VALUES RETURNING *;
--> id:23 code:1043 amount:23 doubled:23 tags:1009
--> 1|NULL|5|10|NULL
--> INSERT 0 1
INSERT INTO items (code, amount) VALUES ('a', DEFAULT), ('b', 1.6), ('c', '3') RETURNING *, amount + 1 AS next;
--> id:23 code:1043 amount:23 doubled:23 tags:1009 next:23
--> 2|a|5|10|NULL|6
--> 3|b|2|4|NULL|3
--> 4|c|3|6|NULL|4
--> INSERT 0 3
INSERT INTO items (amount, code) SELECT '7', name FROM depots WHERE id = 1 RETURNING code, doubled;
--> code:1043 doubled:23
--> hub|14
--> INSERT 0 1
INSERT INTO items (id, code) OVERRIDING SYSTEM VALUE VALUES (100, 'd') RETURNING id;
--> id:23
--> 100
--> INSERT 0 1
INSERT INTO items (code, amount) VALUES ('a', 2), ('e', 2) ON CONFLICT (code) DO UPDATE SET amount = items.amount + excluded.doubled, tags = ARRAY[excluded.amount::text] RETURNING code, amount, doubled, tags;
--> code:1043 amount:23 doubled:23 tags:1009
--> a|9|18|{2}
--> e|2|4|NULL
--> INSERT 0 2
INSERT INTO items AS i (code) VALUES ('a'), ('b') ON CONFLICT ON CONSTRAINT items_code_key DO UPDATE SET amount = 0 WHERE i.amount < 5 RETURNING code;
--> code:1043
--> b
--> INSERT 0 1
INSERT INTO items (code) VALUES ('a'), ('f'), ('f') ON CONFLICT DO NOTHING RETURNING code;
--> code:1043
--> f
--> INSERT 0 1
UPDATE items SET tags[3] = 'z', amount = DEFAULT WHERE code = 'a' RETURNING tags, doubled;
--> tags:1009 doubled:23
--> {2,NULL,z}|10
--> UPDATE 1
INSERT INTO items (code) VALUES ('g'), ('g') ON CONFLICT (code) DO UPDATE SET amount = 1;
--> ERROR 21000
INSERT INTO items (code) VALUES ('g') ON CONFLICT (amount) DO NOTHING;
--> ERROR 42P10
INSERT INTO items (code) VALUES ('a') ON CONFLICT (id) DO NOTHING;
--> ERROR 23505
INSERT INTO items (code) VALUES ('a') ON CONFLICT (code) DO UPDATE SET amount = amount + 1;
--> ERROR 42702
INSERT INTO items (code) VALUES ('long');
--> ERROR 22001
INSERT INTO items (id) VALUES (7);
--> ERROR 428C9
INSERT INTO items (doubled) VALUES (7);
--> ERROR 428C9
INSERT INTO items (amount) VALUES (true);
--> ERROR 42804
INSERT INTO items (code, amount) VALUES ('x');
--> ERROR 42601
INSERT INTO items (code, code) VALUES ('x', 'y');
--> ERROR 42701
INSERT INTO items (missing) VALUES (1);
--> ERROR 42703
UPDATE items SET id = 3;
--> ERROR 428C9
UPDATE items SET amount = 1, amount = 2;
--> ERROR 42601
UPDATE items SET amount = max(amount);
--> ERROR 42803

UPDATE parcels SET depot_id = depot_id + 1 WHERE depot_id >= 1 RETURNING id, depot_id;
--> id:20 depot_id:23
--> 10|2
--> 11|2
--> 12|3
--> 14|10
--> UPDATE 4
UPDATE depots SET (name, region) = (region, name) WHERE id = 1 RETURNING *;
--> id:23 name:25 region:25 parent_id:23
--> 1|east|hub|NULL
--> UPDATE 1
UPDATE parcels p SET (label, weight) = (SELECT max(kind), count(*) FROM events WHERE parcel_id = p.id) WHERE id < 12 RETURNING *;
--> id:20 depot_id:23 weight:1700 label:1043 is_fragile:16
--> 10|2|2|out|t
--> 11|2|1|in|f
--> UPDATE 2
UPDATE parcels p SET weight = weight + 1 FROM events e WHERE e.parcel_id = p.id RETURNING p.id, weight, e.parcel_id;
--> id:20 weight:1700 parcel_id:20
--> 10|3|10
--> 11|2|11
--> 12|NULL|12
--> UPDATE 3
UPDATE depots SET id = id + 10 RETURNING id, (SELECT max(id) FROM depots);
--> id:23 max:23
--> 11|4
--> 12|4
--> 13|4
--> 14|4
--> UPDATE 4
INSERT INTO depots SELECT id + 10, name FROM depots;
--> INSERT 0 4
DELETE FROM depots d USING depots o WHERE d.id = o.id + 10 RETURNING d.id, o.name;
--> id:23 name:25
--> 21|east
--> 22|port
--> 23|mill
--> 24|dock
--> DELETE 4
DELETE FROM events WHERE (parcel_id, number) IN (SELECT parcel_id, number FROM events ORDER BY 1 DESC, 2 DESC LIMIT 2) RETURNING *;
--> parcel_id:20 number:23 kind:25
--> 12|2|NULL
--> 12|3|out
--> DELETE 2
WITH e AS (INSERT INTO events VALUES (10, 2, 'x'), (11, 2, 'x') ON CONFLICT DO NOTHING RETURNING parcel_id) UPDATE parcels SET label = 'new' WHERE id IN (SELECT parcel_id FROM e) RETURNING id;
--> id:20
--> 11
--> UPDATE 1
WITH e AS (INSERT INTO events VALUES (13, 1, 'y') ON CONFLICT DO NOTHING RETURNING *) UPDATE parcels SET label = kind FROM e WHERE id = e.parcel_id;
--> UPDATE 1
WITH moved AS (DELETE FROM events WHERE parcel_id = 10 RETURNING *) INSERT INTO events SELECT 14, number, kind FROM moved;
--> INSERT 0 2
WITH u AS (UPDATE parcels SET weight = 0 RETURNING id) SELECT (SELECT count(*) FROM (SELECT FROM u LIMIT 1) s), sum(weight) FROM parcels;
--> count:20 sum:1700
--> 1|14.00
WITH unused AS (INSERT INTO events VALUES (99, 1)) SELECT count(*) FROM events;
--> count:20
--> 6
SELECT * FROM parcels;
--> id:20 depot_id:23 weight:1700 label:1043 is_fragile:16
--> 10|2|0|out|t
--> 11|2|0|new|f
--> 12|3|0|b|NULL
--> 13|NULL|0|y|t
--> 14|10|0|ab|f
SELECT * FROM events;
--> parcel_id:20 number:23 kind:25
--> 11|1|in
--> 11|2|x
--> 12|1|in
--> 13|1|y
--> 14|1|in
--> 14|2|out
--> 99|1|NULL
WITH d AS (DELETE FROM events) SELECT * FROM d;
--> ERROR 0A000
SELECT (WITH d AS (DELETE FROM events RETURNING 1) SELECT 1);
--> ERROR 0A000

MERGE INTO events e USING (VALUES (11, 1, 'changed'), (11, 2, NULL), (50, 1, 'added'), (51, 1, NULL)) s(p, n, k) ON e.parcel_id = p AND e.number = n WHEN MATCHED AND k IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET kind = k WHEN NOT MATCHED AND k IS NULL THEN DO NOTHING WHEN NOT MATCHED THEN INSERT VALUES (p, n, k);
--> MERGE 3
SELECT * FROM events;
--> parcel_id:20 number:23 kind:25
--> 11|1|changed
--> 12|1|in
--> 13|1|y
--> 14|1|in
--> 14|2|out
--> 50|1|added
--> 99|1|NULL
MERGE INTO parcels p USING events e ON p.id = e.parcel_id WHEN MATCHED THEN UPDATE SET label = 'x';
--> ERROR 21000

CREATE TABLE notes (body text);
--> CREATE TABLE
INSERT INTO notes VALUES ('a'), ('a'), ('b');
--> INSERT 0 3
INSERT INTO notes VALUES (unnest(ARRAY['c', 'd']));
--> INSERT 0 2
UPDATE notes SET body = body || '!' WHERE body < 'c';
--> UPDATE 3
DELETE FROM notes WHERE body = 'a!';
--> DELETE 2
SELECT * FROM notes;
--> body:25
--> b!
--> c
--> d
BEGIN READ ONLY;
--> BEGIN
DELETE FROM notes;
--> ERROR 25006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE reader CURSOR FOR SELECT n, (SELECT count(*) FROM notes WHERE n > 0) FROM generate_series(1, 2) n;
--> DECLARE CURSOR
FETCH 1 FROM reader;
--> n:23 count:20
--> 1|3
--> FETCH 1
DELETE FROM notes;
--> DELETE 3
FETCH 1 FROM reader;
--> n:23 count:20
--> 2|3
--> FETCH 1
COMMIT;
--> COMMIT

CREATE VIEW east AS SELECT upper(name) AS title, name AS label, id FROM depots WHERE region = 'east';
--> CREATE VIEW
CREATE VIEW small_east (number, text) AS SELECT id, label FROM east e WHERE id < 100;
--> CREATE VIEW
INSERT INTO small_east VALUES (50, 'new'), (12, 'old') ON CONFLICT (number) DO UPDATE SET text = excluded.text || small_east.text RETURNING *;
--> number:23 text:25
--> 12|oldport
--> 50|new
--> INSERT 0 2
UPDATE east SET label = title || '!' RETURNING *;
--> title:25 label:25 id:23
--> OLDPORT!|OLDPORT!|12
--> UPDATE 1
DELETE FROM small_east s USING parcels p WHERE p.id = s.number RETURNING s.*;
--> number:23 text:25
--> 12|OLDPORT!
--> DELETE 1
SELECT * FROM depots;
--> id:23 name:25 region:25 parent_id:23
--> 11|east|hub|NULL
--> 13|mill|west|1
--> 14|dock|NULL|2
--> 50|new|NULL|NULL
UPDATE east SET title = 'x';
--> ERROR 0A000
CREATE VIEW totals AS SELECT count(*) FROM depots;
--> CREATE VIEW
DELETE FROM totals;
--> ERROR 55000
WITH d AS (DELETE FROM parcels WHERE id = 10 RETURNING id) UPDATE parcels SET depot_id = (SELECT id FROM d) WHERE id < 12 RETURNING id, depot_id;
--> id:20 depot_id:23
--> 11|10
--> UPDATE 1
SELECT id FROM parcels WHERE depot_id = 10;
--> id:20
--> 11
--> 14
