-- A schema with one of everything that the catalog describes.
CREATE SCHEMA billing;
CREATE ROLE auditor;
CREATE TYPE parcel_state AS ENUM ('created', 'in transit', 'delivered');
CREATE TABLE depots (id serial PRIMARY KEY, code char(3) NOT NULL UNIQUE, "Display Name" varchar(40), opened date);
CREATE TABLE parcels (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  depot_id integer NOT NULL REFERENCES depots ON DELETE CASCADE DEFERRABLE,
  state parcel_state NOT NULL,
  grams integer DEFAULT 0 CHECK (grams >= 0 AND grams < 70000),
  milligrams integer GENERATED ALWAYS AS (grams * 1000) STORED,
  note text DEFAULT 'none',
  tags text[],
  details jsonb,
  created_at timestamptz(3) DEFAULT now()
);
CREATE INDEX parcels_by_depot ON parcels (depot_id, created_at DESC) WHERE grams > 0;
CREATE UNIQUE INDEX parcels_by_note ON parcels (lower(note), (id + 1) NULLS FIRST);
CREATE SEQUENCE billing.invoice_numbers START 1000 INCREMENT 10;
CREATE TABLE billing.invoices (
  number bigint DEFAULT nextval('billing.invoice_numbers'),
  parcel_id bigint REFERENCES parcels,
  amount numeric(10, 2)
) WITH (fillfactor = 90);
CREATE VIEW heavy_parcels AS SELECT p.id, d.code FROM parcels p JOIN depots d ON d.id = p.depot_id WHERE grams > 1000;
CREATE VIEW billing.heavy_count (parcel_count) AS SELECT count(*) FROM heavy_parcels;
COMMENT ON TABLE parcels IS 'One row per parcel';
COMMENT ON COLUMN parcels.grams IS 'As weighed';
GRANT SELECT, UPDATE ON parcels TO auditor;
GRANT USAGE ON SCHEMA billing TO auditor;
INSERT INTO depots (code, "Display Name", opened) VALUES ('AMS', E'tab\there', '2020-02-29');
INSERT INTO parcels (depot_id, state, grams, tags, details, created_at)
  VALUES (1, 'in transit', 1500, '{a,"b c"}', '{"k": [1, null]}', '2024-05-06 07:08:09.123+02');
INSERT INTO billing.invoices (parcel_id, amount) VALUES (1, 12.5);
