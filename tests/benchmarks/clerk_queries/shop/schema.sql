-- A web shop, with the indexes that an ORM creates: ${row_count} / 2 orders over two years, skewed by user, product and state.
CREATE TABLE users (id bigint PRIMARY KEY, email varchar(254) NOT NULL UNIQUE, last_name varchar(80) NOT NULL, country char(2) NOT NULL,
  is_staff boolean NOT NULL, joined_at timestamp NOT NULL, deleted_at timestamp);
CREATE INDEX ON users (last_name);
CREATE TABLE categories (id int PRIMARY KEY, parent_id int, name text NOT NULL);
CREATE TABLE vendors (id int PRIMARY KEY, name text NOT NULL, is_active boolean NOT NULL);
CREATE TABLE products (id bigint PRIMARY KEY, sku text NOT NULL UNIQUE, title text NOT NULL, category_id int NOT NULL,
  vendor_id int NOT NULL, price numeric(9, 2) NOT NULL, is_listed boolean NOT NULL, attributes jsonb NOT NULL);
CREATE INDEX ON products (category_id);
CREATE INDEX ON products (vendor_id);
CREATE INDEX ON products (price);
CREATE TABLE orders (id bigint PRIMARY KEY, public_id uuid NOT NULL UNIQUE, user_id bigint NOT NULL, state varchar(20) NOT NULL,
  coupon_id int, total numeric(10, 2) NOT NULL, note text, placed_at timestamp NOT NULL, updated_at timestamp NOT NULL);
CREATE INDEX ON orders (user_id);
CREATE INDEX ON orders (state);
CREATE INDEX ON orders (coupon_id);
CREATE INDEX ON orders (placed_at);
CREATE INDEX ON orders (updated_at);
CREATE TABLE items (id bigint PRIMARY KEY, order_id bigint NOT NULL, product_id bigint NOT NULL, quantity int NOT NULL,
  unit_price numeric(9, 2) NOT NULL);
CREATE INDEX ON items (order_id);
CREATE INDEX ON items (product_id);
CREATE TABLE payments (id bigint PRIMARY KEY, order_id bigint NOT NULL, method text NOT NULL, outcome text NOT NULL,
  amount numeric(10, 2) NOT NULL, paid_at timestamp NOT NULL);
CREATE INDEX ON payments (order_id);
CREATE INDEX ON payments (paid_at);
CREATE TABLE reviews (id bigint PRIMARY KEY, product_id bigint NOT NULL, user_id bigint NOT NULL, rating smallint NOT NULL,
  body text NOT NULL, written_at timestamp NOT NULL);
CREATE INDEX ON reviews (product_id, written_at);
CREATE INDEX ON reviews (user_id);
INSERT INTO categories SELECT i, nullif(i / 8, 0), 'Category ' || i FROM generate_series(1, 200) i;
INSERT INTO vendors SELECT i, 'Vendor ' || i, i % 25 <> 0 FROM generate_series(1, 1000) i;
INSERT INTO users SELECT i, substr(md5(i::text), 1, 10) || '@example.com', initcap(translate(substr(md5((i % 9000)::text), 1, 7), '0123456789', 'ghiklmnost')),
  CASE WHEN i % 1999 = 0 THEN 'NZ' WHEN i % 20 = 0 THEN 'CA' ELSE 'US' END, i % 5000 = 77,
  timestamp '2023-01-01' + i * interval '10 minutes', CASE WHEN i % 50 = 3 THEN timestamp '2025-06-01' END FROM generate_series(1, 100000) i;
INSERT INTO products SELECT i, 'SKU-' || upper(substr(md5(i::text), 1, 9)), 'Product ' || md5(i::text), 1 + floor(200 * (i * 7919 % 10007 / 10007.0) ^ 2),
  1 + floor(1000 * (i * 104729::int8 % 9973 / 9973.0) ^ 3), (100 + i * 7907 % 50000) / 100.0, i % 11 <> 0,
  jsonb_build_object('colour', 'c' || i % 17, 'size', i % 5) FROM generate_series(1, 40000) i;
