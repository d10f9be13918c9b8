-- An index returns a numeric with the declared scale of its column.
CREATE TABLE charges (id int PRIMARY KEY, tenant_id int, amount numeric(9, 2), total numeric(60, 20), rounded numeric(5, -2), rate numeric(2, 5), free numeric, memo text);
--> CREATE TABLE
CREATE INDEX ON charges (tenant_id, amount, total DESC, rounded DESC NULLS LAST, rate);
--> CREATE INDEX
CREATE INDEX ON charges (free);
--> CREATE INDEX
INSERT INTO charges VALUES (1, 1, 0, 0, 0, 0, 1.50), (2, 1, 1.5, -1e39, 12345, 0.00012, 1.5), (3, 1, -1000000, 1e-20, -50, -0.0001, 2), (4, 1, 'NaN', 'NaN', NULL, NULL, NULL), (5, 1, NULL, NULL, 49, 0.00001, 0.0), (6, 1, -0.005, 123456789012345678901234567890.123456789012345678901, 9999900, 0.00099, 3), (7, 1, 9999999.99, -0.1, -100, 0, 4), (8, 1, -0.001, 10, 100, 0, 5);
--> INSERT 0 8
SELECT id, amount, total, rounded, rate FROM charges WHERE tenant_id = 1;
--> id:23 amount:1700 total:1700 rounded:1700 rate:1700
--> 1|0.00|0.00000000000000000000|0|0.00000
--> 2|1.50|-1000000000000000000000000000000000000000.00000000000000000000|12300|0.00012
--> 3|-1000000.00|0.00000000000000000001|-100|-0.00010
--> 4|NaN|NaN|NULL|NULL
--> 5|NULL|NULL|0|0.00001
--> 6|-0.01|123456789012345678901234567890.12345678901234567890|9999900|0.00099
--> 7|9999999.99|-0.10000000000000000000|-100|0.00000
--> 8|0.00|10.00000000000000000000|100|0.00000
SELECT amount FROM charges WHERE tenant_id = 1 AND amount = 1.5000;
--> amount:1700
--> 1.50
SELECT free FROM charges WHERE free = 1.5;
--> free:1700
--> 1.5
--> 1.50
UPDATE charges SET amount = coalesce(amount / 3, 0.1) WHERE tenant_id = 1 AND amount::text NOT LIKE '%.99';
--> UPDATE 6
SELECT amount FROM charges WHERE tenant_id = 1 ORDER BY amount DESC;
--> amount:1700
--> NULL
--> NaN
--> 9999999.99
--> 0.50
--> 0.00
--> 0.00
--> 0.00
--> -333333.33
ALTER TABLE charges ALTER amount TYPE numeric(12, 4);
--> ALTER TABLE
SELECT min(amount), sum(amount) FROM charges WHERE tenant_id = 1 AND amount < 1e9;
--> min:1700 sum:1700
--> -333333.3300|9666667.1600
ALTER TABLE charges ALTER amount TYPE numeric;
--> ALTER TABLE
INSERT INTO charges (id, tenant_id, amount) VALUES (9, 1, 0.5);
--> INSERT 0 1
SELECT amount FROM charges WHERE tenant_id = 1 AND amount = 0.5;
--> amount:1700
--> 0.5
--> 0.5000
-- The column is also the clustered key, and every column is in the entries.
CREATE TABLE prices (price numeric(6, 2) PRIMARY KEY, code int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (code, price);
--> CREATE INDEX
INSERT INTO prices VALUES (1, 1), (2.5, 1), (3, 2);
--> INSERT 0 3
UPDATE prices SET code = 3 WHERE code = 1 RETURNING *;
--> price:1700 code:23
--> 1.00|3
--> 2.50|3
--> UPDATE 2
DELETE FROM prices WHERE code = 3 AND price = 2.5 RETURNING *;
--> price:1700 code:23
--> 2.50|3
--> DELETE 1
SELECT * FROM prices WHERE code >= 2;
--> price:1700 code:23
--> 1.00|3
--> 3.00|2
