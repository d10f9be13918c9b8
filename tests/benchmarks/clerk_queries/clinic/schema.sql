-- A chain of clinics, with natural and composite keys: ${row_count} / 2 visits over three years, skewed by site, patient and diagnosis.
CREATE TABLE sites (code text PRIMARY KEY, city text NOT NULL, is_open boolean NOT NULL);
CREATE TABLE doctors (id int PRIMARY KEY, site_code text NOT NULL, name text NOT NULL, specialty text NOT NULL);
CREATE TABLE insurers (id smallint PRIMARY KEY, name text NOT NULL);
CREATE TABLE patients (id int PRIMARY KEY, surname text NOT NULL, given_name text NOT NULL, born_on date NOT NULL, insurer_id smallint,
  postcode char(5) NOT NULL, phone text, merged_into int);
CREATE INDEX ON patients (lower(surname), lower(given_name));
CREATE INDEX ON patients (born_on);
CREATE INDEX ON patients (phone);
CREATE INDEX ON patients (merged_into) WHERE merged_into IS NOT NULL;
CREATE TABLE visits (id bigint PRIMARY KEY, patient_id int NOT NULL, doctor_id int NOT NULL, site_code text NOT NULL, state text NOT NULL,
  starts_at timestamp NOT NULL, ends_at timestamp NOT NULL, notes text);
CREATE INDEX ON visits (patient_id, starts_at DESC);
CREATE INDEX ON visits (doctor_id, starts_at);
CREATE INDEX ON visits (site_code, state);
CREATE INDEX ON visits (starts_at);
CREATE TABLE diagnoses (visit_id bigint, position smallint, code text NOT NULL, PRIMARY KEY (visit_id, position));
CREATE INDEX ON diagnoses (code);
CREATE TABLE measurements (patient_id int, kind text, taken_at timestamp, value real NOT NULL, PRIMARY KEY (patient_id, kind, taken_at));
CREATE INDEX ON measurements (taken_at);
CREATE TABLE invoices (number text PRIMARY KEY, visit_id bigint NOT NULL UNIQUE, insurer_id smallint, amount_cents int NOT NULL, issued_on date NOT NULL, paid_on date);
CREATE INDEX ON invoices (issued_on);
CREATE INDEX ON invoices (insurer_id, paid_on);
INSERT INTO sites SELECT 'S' || lpad(i::text, 2, '0'), 'City ' || i % 14, i % 17 > 0 FROM generate_series(1, 60) i;
INSERT INTO doctors SELECT i, 'S' || lpad((1 + floor(60 * ((i - 0.5) / 900) ^ 2))::text, 2, '0'), 'Doctor ' || md5(i::text)::char(6),
  CASE WHEN i % 150 = 0 THEN 'neurology' WHEN i % 10 = 0 THEN 'cardiology' ELSE 'general' END FROM generate_series(1, 900) i;
INSERT INTO insurers SELECT i, 'Insurer ' || i FROM generate_series(1, 40) i;
INSERT INTO patients SELECT i, initcap(translate(md5(floor(20000 * (i::int8 * 7919 % 120011 / 120011::float8) ^ 3)::text)::char(7), '0123456789', 'ghiklmnost')),
  initcap(translate(md5((i % 700)::text)::char(5), '0123456789', 'ghiklmnost')), date '1935-01-01' + (i::int8 * 104729 % 32003)::int,
  CASE WHEN i % 12 > 0 THEN 1 + floor(40 * (i * 37 % 1009 / 1009::float8) ^ 4) END, lpad((i * 31 % 3000)::text, 5, '0'),
  CASE WHEN i % 5 > 0 THEN '0' || 100000000 + i::int8 * 15485863 % 899999963 END, CASE WHEN i % 400 = 0 THEN i - 1 END FROM generate_series(1, 120000) i;
