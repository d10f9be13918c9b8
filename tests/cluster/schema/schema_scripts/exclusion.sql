CREATE EXTENSION IF NOT EXISTS btree_gist
CREATE TABLE bookings (id int PRIMARY KEY, dock int, hours int4range, is_active bool DEFAULT true,
  EXCLUDE USING gist (hours WITH &&, dock WITH =) WHERE (is_active))
INSERT INTO bookings VALUES (1, 1, '[1,5)'), (2, 1, '[5,8)'), (3, 2, '[1,20)'), (4, 1, '[12,)')
INSERT INTO bookings VALUES (5, 1, '[4,5)')
INSERT INTO bookings VALUES (5, 1, '(,2)')
INSERT INTO bookings VALUES (5, 1, '[5,8)')
INSERT INTO bookings VALUES (0, 1, '[5,8)')
INSERT INTO bookings VALUES (5, 1, '[100,101)')
INSERT INTO bookings VALUES (5, 1, '[8,10)'), (6, 1, '[9,11)')
INSERT INTO bookings VALUES (5, 1, 'empty'), (6, 1, 'empty'), (7, NULL, '(,)'), (8, NULL, '(,)'), (9, 1, NULL)
INSERT INTO bookings VALUES (10, 1, '(,)', false)
UPDATE bookings SET is_active = true WHERE id = 10
UPDATE bookings SET hours = '[5,12)', id = 20 WHERE id = 2
UPDATE bookings SET dock = 1 WHERE id = 3
INSERT INTO bookings VALUES (11, 2, '[3,4)'), (12, 2, '[30,40)') ON CONFLICT DO NOTHING
INSERT INTO bookings VALUES (11, 2, '[3,4)') ON CONFLICT (id) DO NOTHING
INSERT INTO bookings VALUES (11, 2, '[3,4)') ON CONFLICT ON CONSTRAINT bookings_hours_dock_excl DO NOTHING
INSERT INTO bookings VALUES (11, 2, '[3,4)') ON CONFLICT ON CONSTRAINT bookings_hours_dock_excl DO UPDATE SET id = 0
SELECT * FROM bookings WHERE dock = 1 AND is_active
SELECT contype, conkey, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conrelid = 'bookings'::regclass
ALTER TABLE bookings ADD EXCLUDE USING gist (hours WITH &&)
ALTER TABLE bookings ADD EXCLUDE USING gist (hours WITH @>)
ALTER TABLE bookings ALTER dock TYPE bigint USING 1
ALTER TABLE bookings ALTER dock TYPE text
REINDEX TABLE CONCURRENTLY bookings
INSERT INTO bookings VALUES (15, '1', '[4,5)')
CREATE TABLE cages (cage int, animal text, EXCLUDE USING gist (cage WITH =, lower(animal) WITH <>))
INSERT INTO cages VALUES (1, 'lion'), (1, 'LION'), (2, 'zebra')
INSERT INTO cages VALUES (1, 'zebra')
CREATE TABLE copied (LIKE cages INCLUDING ALL, EXCLUDE (animal WITH =))
INSERT INTO copied VALUES (1, 'lion'), (2, 'lion')
INSERT INTO copied VALUES (1, 'lion'), (1, 'zebra')
ALTER TABLE cages DROP animal CASCADE
SELECT conname FROM pg_constraint WHERE connamespace = current_schema::regnamespace
