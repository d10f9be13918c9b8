-- Scans that fetch enough scattered rows to read their index entries in batches.
CREATE TABLE t (id int PRIMARY KEY, k int, u int UNIQUE, v int);
--> CREATE TABLE
CREATE INDEX ON t (k DESC);
--> CREATE INDEX
INSERT INTO t SELECT x * 7919 % 20011, x, x, x % 97 FROM generate_series(1, 20000) x;
--> INSERT 0 20000
ANALYZE t;
--> ANALYZE
-- The ranges end at every position in a batch.
SELECT sum(s.row_count), sum(s.total) FROM generate_series(60, 100) n, LATERAL (SELECT count(v) AS row_count, sum(v * id) AS total FROM t WHERE k <= n) s;
--> sum:1700 sum:1700
--> 3280|1355090702
SELECT sum(s.total) FROM generate_series(60, 100) n, LATERAL (SELECT sum(v * id) AS total FROM t WHERE u BETWEEN 500 AND 500 + n) s;
--> sum:1700
--> 1676679438
-- A limit abandons a batch before the next seek.
SELECT sum(s.v * s.id) FROM generate_series(60, 100) n, LATERAL (SELECT * FROM t WHERE k > n ORDER BY k LIMIT n) s;
--> sum:20
--> 1454507472
SELECT md5(string_agg(id || ':' || v, ',')) FROM (SELECT * FROM t ORDER BY k DESC LIMIT 150) s;
--> md5:25
--> 3fcd8b5ba1f72cb14ba79aeaeb91f2ec
-- A condition on the entries starts to reject them inside a batch.
SELECT count(v), sum(v * id) FROM t WHERE k < 300 AND k / 70 % 2 = 0;
--> count:20 sum:20
--> 159|75728718
