CREATE TABLE orders (id int PRIMARY KEY, customer int, note text);
INSERT INTO orders SELECT n, n FROM generate_series(1, 10) n;
CREATE PROCEDURE delete_orders(customer_id int)
    BEGIN ATOMIC DELETE FROM orders WHERE customer = customer_id; END;
CREATE FUNCTION list_orders() RETURNS SETOF orders LANGUAGE sql AS 'TABLE orders';
CREATE FUNCTION count_orders(customer_id int) RETURNS bigint
    RETURN (SELECT count(*) FROM list_orders() WHERE customer = customer_id);
CREATE FUNCTION get_first(OUT a int, OUT b int, OUT c text)
    BEGIN ATOMIC SELECT * FROM orders ORDER BY id LIMIT 1; END;
CREATE FUNCTION expand_row(source orders, OUT a int, OUT b int, OUT c text)
    BEGIN ATOMIC SELECT (source).*; END;
CREATE TABLE payments (id int, customer_id int);
INSERT INTO payments VALUES (1, 2), (2, 2);
CREATE FUNCTION count_paid() RETURNS bigint
    RETURN (SELECT count(*) FROM payments WHERE EXISTS (SELECT FROM orders WHERE id = customer_id + 8));
CREATE FUNCTION count_joined() RETURNS bigint RETURN (SELECT count(*) FROM orders NATURAL JOIN payments);
CREATE FUNCTION sum_aliased() RETURNS bigint
    RETURN (SELECT sum(e) FROM (orders CROSS JOIN payments) pair (a, b, c, d, e), orders o (x, y) WHERE y = 1);
CREATE FUNCTION get_field() RETURNS int RETURN (SELECT min((ROW(id, customer_id)).f1) FROM payments);
ALTER TABLE orders ADD customer_id int;
UPDATE orders SET customer_id = customer;
CALL delete_orders(7);
SELECT count(*), count_orders(3), count_paid(), count_joined(), sum_aliased(), get_field() FROM orders;
SELECT get_first(), expand_row(orders) FROM orders WHERE id = 2;
CREATE TABLE parcels (id int, weight int);
INSERT INTO parcels VALUES (1, 5), (2, 6);
CREATE FUNCTION count_parcels(parcel_id int) RETURNS bigint RETURN (SELECT count(*) FROM parcels WHERE id = parcel_id);
ALTER TABLE parcels RENAME weight TO parcel_id;
SELECT count_parcels(1);
CREATE FUNCTION describe(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'generic' $$;
CREATE FUNCTION describe_number(n int) RETURNS text RETURN describe(n) || lower(n::varchar) || length(n::varchar);
CREATE FUNCTION describe_parcel() RETURNS text RETURN (SELECT min(p.describe) FROM parcels p);
CREATE TABLE described (id int, description text GENERATED ALWAYS AS (describe(id)) STORED);
CREATE FUNCTION describe(int) RETURNS text IMMUTABLE RETURN 'specific';
CREATE FUNCTION describe(parcels) RETURNS text IMMUTABLE RETURN 'parcel';
CREATE FUNCTION length(varchar) RETURNS int RETURN -1;
SELECT describe_number(1), describe_parcel();
CREATE TABLE copied (LIKE described INCLUDING ALL);
INSERT INTO copied VALUES (1) RETURNING *;
CREATE SCHEMA other;
CREATE TABLE rates (rate int);
CREATE TABLE other.rates (rate int);
INSERT INTO rates VALUES (1);
INSERT INTO other.rates VALUES (2);
CREATE DOMAIN code AS varchar(10);
CREATE SEQUENCE numbers;
CREATE FUNCTION read_rate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (TABLE rates); END $$;
CREATE FUNCTION get_rates() RETURNS text
    RETURN concat((TABLE rates), (TABLE other.rates), read_rate(), 'abc'::code, nextval('numbers') < 100);
SET search_path = other, public;
SELECT get_rates();
RESET search_path;
CREATE TEMPORARY TABLE rates AS SELECT 3 AS rate;
CREATE DOMAIN pg_temp.code AS varchar(1);
CREATE TEMPORARY SEQUENCE numbers START 100;
SELECT get_rates();
DISCARD TEMP;
SET search_path = other;
ALTER FUNCTION public.get_rates() RESET ALL;
SELECT public.get_rates();
CREATE FUNCTION public.get_rate() RETURNS int SET search_path = public RETURN (TABLE rates);
RESET search_path;
SELECT get_rate();
CREATE TYPE status AS ENUM ('open', 'paid');
CREATE TYPE invoice AS (id int, status status);
CREATE FUNCTION is_paid(s status) RETURNS text
    RETURN concat(s = 'paid', s = ANY ('{paid}'), ('(1,paid)'::invoice).status = s, 'paid');
ALTER TYPE status RENAME VALUE 'paid' TO 'closed';
SELECT is_paid('closed');
BEGIN;
ALTER TYPE status RENAME VALUE 'open' TO 'paid';
ALTER TYPE status RENAME VALUE 'closed' TO 'open';
COMMIT;
SELECT is_paid('open'), is_paid('paid');
SET TimeZone = 'Asia/Tokyo';
CREATE FUNCTION get_start() RETURNS text
    RETURN concat(timestamptz'2020-01-01', '[2020-01-01,)'::tstzrange, '{2020-01-01}'::timestamptz[], interval '2' year);
SET TimeZone = 'UTC';
SELECT get_start();
CREATE FUNCTION find_order(id int) RETURNS int RETURN (SELECT customer FROM orders WHERE orders.id = find_order.id);
ALTER FUNCTION find_order RENAME TO find_customer;
SELECT find_customer(3);
CREATE FUNCTION now() RETURNS timestamptz RETURN timestamptz '2000-01-01';
SELECT now() = '2000-01-01';
CREATE DOMAIN public.money AS int;
CREATE TABLE public.pg_am AS SELECT 7 AS number;
CREATE VIEW clock AS SELECT now();
SET search_path = public, pg_catalog;
SELECT *, pg_get_viewdef('clock') FROM pg_am;
SELECT now() = '2000-01-01', pg_catalog.now() = '2000-01-01', '5'::money::text;
RESET search_path;
CREATE TYPE size AS (width int, height int);
CREATE FUNCTION get_literal() RETURNS text RETURN to_json('(1,2)'::size);
ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int;
CREATE FUNCTION get_row(n int) RETURNS text RETURN to_json(ROW(n, 4)::size);
ALTER TYPE size ADD ATTRIBUTE weight int;
SELECT get_literal(), get_row(3);
CREATE FUNCTION get_escaped() RETURNS text RETURN concat(U&'\0070aid'::status, date U&'2020-01-0!0031' UESCAPE '!') || U&'\0061';
SELECT get_escaped();
CREATE TABLE boxes AS SELECT 1 AS id, 2 AS weight;
CREATE FUNCTION get_position() RETURNS int
    RETURN (SELECT n FROM unnest(ARRAY(SELECT b FROM boxes b)) WITH ORDINALITY u (i, w, n));
CREATE FUNCTION get_mixed() RETURNS text RETURN (SELECT
    concat((ROW(id, get_position())).f1, '2020-1-1' IN (date '1999-01-01', '2020-1-' || id)) FROM boxes);
ALTER TABLE boxes ADD fee int DEFAULT 100;
SELECT get_position(), get_mixed();
CREATE TABLE crates (id int PRIMARY KEY, state text, raw jsonb);
CREATE TABLE crate_log (id int, state text, reason text, note text);
INSERT INTO crates VALUES (1, 'in'), (2, 'in');
CREATE FUNCTION get_state(crates) RETURNS text RETURN $1.state;
CREATE FUNCTION put_crate(n int, s text) RETURNS jsonb BEGIN ATOMIC
    INSERT INTO crates (id, state) VALUES (n, s) ON CONFLICT (id)
        DO UPDATE SET raw = to_jsonb(excluded), state = get_state(excluded)
        WHERE crates IS DISTINCT FROM excluded RETURNING raw; END;
CREATE FUNCTION log_crate(n int) RETURNS crates BEGIN ATOMIC
    MERGE INTO crate_log l USING crates c ON l.id = c.id
        WHEN NOT MATCHED AND c.id = n THEN INSERT VALUES (c.id, ROW(c.*, 1)::text);
    DELETE FROM crates WHERE id = n RETURNING crates; END;
CREATE TABLE pallets AS SELECT 3 AS id, 'in' AS state;
CREATE FUNCTION log_pallet(r text) RETURNS pallets BEGIN ATOMIC
    MERGE INTO crate_log l USING pallets p ON l.id = p.id WHEN NOT MATCHED THEN INSERT VALUES (p.*, r);
    SELECT p FROM pallets p; END;
ALTER TABLE crates ADD depot text DEFAULT 'east';
ALTER TABLE pallets ADD depot text DEFAULT 'east';
SELECT put_crate(1, 'in'), put_crate(1, 'out'), log_crate(2), log_pallet('lost');
SELECT * FROM crate_log ORDER BY id;
CREATE FUNCTION list_ids(id int) RETURNS SETOF int BEGIN ATOMIC
    SELECT id FROM crates UNION SELECT id FROM pallets ORDER BY id LIMIT id; END;
SELECT list_ids(1);
SET check_function_bodies = off;
CREATE FUNCTION get_narrow() RETURNS pallets BEGIN ATOMIC SELECT id, state FROM pallets; END;
RESET check_function_bodies;
SELECT get_narrow();
