-- A literal in a definition keeps the value that it had in the defining session.
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE t (
    id int NOT NULL,
    seen timestamptz CHECK (seen >= '2025-01-01' AND seen <> ALL ('{2025-06-01, 2025-07-01}')),
    due timestamptz DEFAULT timestamptz '2025-02-01 12:00' + interval '1 hour',
    created timestamptz DEFAULT 'now'::timestamptz,
    is_late boolean GENERATED ALWAYS AS (seen > '2025-03-01') STORED);
CREATE UNIQUE INDEX recent ON t (id) WHERE seen > '2025-04-01';
CREATE INDEX ON t ((seen < '2025-05-01'));
CREATE VIEW v AS SELECT id, timestamptz '2025-01-01' AS origin, '2025-01-01' AS label, 'now'::timestamp AS defined
    FROM t WHERE seen BETWEEN '2025-01-01' AND '2025-01-01 01:00';
CREATE TABLE copied (LIKE t INCLUDING ALL);
SET TimeZone = 'America/New_York';
INSERT INTO t (id, seen) VALUES (1, '2024-12-31 15:00+00') RETURNING due, is_late;
INSERT INTO t (id, seen) VALUES (2, '2024-12-31 14:59+00');
INSERT INTO t (id, seen) VALUES (2, '2025-05-31 15:00+00');
INSERT INTO t (id, seen) VALUES (2, '2025-02-28 16:00+00') RETURNING is_late;
INSERT INTO t (id, seen) VALUES (3, '2025-03-31 16:00+00');
INSERT INTO t (id, seen) VALUES (3, '2025-03-31 17:00+00');
INSERT INTO copied (id, seen) VALUES (1, '2024-12-31 15:00+00') RETURNING due;
SELECT count(DISTINCT created) FROM t;
SELECT id, origin, label FROM v;
CREATE TABLE first_read AS SELECT defined FROM v;
SELECT count(*) FROM v JOIN first_read USING (defined);
ALTER TABLE t ADD CHECK (seen < '2025-03-31 13:00');
INSERT INTO t (id, seen) VALUES (4, '2025-03-31 17:00+00');
CREATE VIEW two_types AS SELECT 'now' BETWEEN seen::date AND seen FROM t;
SELECT * FROM two_types;
SELECT constraint_type, count(*) FROM information_schema.table_constraints
    WHERE table_schema = 'time_literals' AND table_name = 't' GROUP BY 1;
SELECT check_clause FROM information_schema.check_constraints
    WHERE constraint_schema = 'time_literals' AND constraint_name LIKE '%not_null';
SELECT * FROM pg_timezone_names WHERE name IN ('UTC', 'Asia/Kolkata', 'America/Phoenix');
