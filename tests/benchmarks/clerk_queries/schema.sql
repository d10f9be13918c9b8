-- A carrier's data: ${parcel_count} parcels over 90 days, skewed by customer, depot and status.
CREATE TABLE depots (id int PRIMARY KEY, code text NOT NULL UNIQUE, region text NOT NULL, capacity int NOT NULL);
CREATE TABLE customers (id int PRIMARY KEY, name text NOT NULL, email text NOT NULL, country text NOT NULL, tier text NOT NULL);
CREATE INDEX ON customers (lower(email));
CREATE INDEX ON customers (name);
CREATE TABLE parcels (id bigint PRIMARY KEY, tracking_code text NOT NULL UNIQUE, customer_id int NOT NULL,
  depot_id int NOT NULL, trailer_id int, status text NOT NULL, service text NOT NULL, weight numeric(7, 2) NOT NULL,
  created_at timestamptz NOT NULL, due_date date NOT NULL, delivered_at timestamptz, recipient text NOT NULL);
CREATE INDEX ON parcels (status);
CREATE INDEX ON parcels (depot_id, created_at);
CREATE INDEX ON parcels (customer_id);
CREATE INDEX ON parcels (created_at);
CREATE INDEX ON parcels (trailer_id);
CREATE INDEX ON parcels (due_date) WHERE status <> 'delivered';
CREATE TABLE events (parcel_id bigint, number int, depot_id int NOT NULL, device_id int NOT NULL, kind text NOT NULL,
  scanned_at timestamptz NOT NULL, PRIMARY KEY (parcel_id, number));
CREATE INDEX ON events (scanned_at);
CREATE INDEX ON events (device_id, scanned_at);
CREATE TABLE claims (id int PRIMARY KEY, parcel_id bigint NOT NULL, state text NOT NULL, amount numeric(9, 2) NOT NULL,
  opened_at timestamptz NOT NULL);
CREATE INDEX ON claims (parcel_id);
CREATE INDEX ON claims (opened_at);
CREATE TABLE declarations (parcel_id bigint PRIMARY KEY, document jsonb NOT NULL);
CREATE VIEW parcel_details AS SELECT p.*, c.name, c.tier, d.code, d.region
  FROM parcels p LEFT JOIN customers c ON c.id = p.customer_id LEFT JOIN depots d ON d.id = p.depot_id;
INSERT INTO depots SELECT i, 'D' || i, 'region ' || i % 12, 1000 + i * 37 % 900 FROM generate_series(1, 300) i;
INSERT INTO customers SELECT i, 'Customer ' || substr(md5(i::text), 1, 8), 'User' || i || '@example.com',
  CASE WHEN i % 997 = 0 THEN 'IS' WHEN i % 10 = 0 THEN 'FR' ELSE 'DE' END,
  CASE WHEN i % 100 = 37 THEN 'gold' ELSE 'basic' END FROM generate_series(1, 50000) i;
CREATE FUNCTION compute_price(weight numeric, service text) RETURNS numeric LANGUAGE sql IMMUTABLE
  AS 'SELECT weight * CASE service WHEN ''standard'' THEN 1.1 ELSE 2.5 END';
CREATE FUNCTION is_on_day(moment timestamptz, day date) RETURNS boolean LANGUAGE sql STABLE
  AS 'SELECT moment >= day AND moment < day + 1';
CREATE FUNCTION list_parcels(text) RETURNS SETOF parcels LANGUAGE sql STABLE
  AS 'SELECT * FROM parcels WHERE service = $$1';
CREATE FUNCTION get_region(int) RETURNS text LANGUAGE sql STABLE AS 'SELECT region FROM depots WHERE id = $$1';
