-- Loads the visits ${first} / 2 to ${last} / 2. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO visits
SELECT i, 1 + floor(120000 * a ^ 2.5), doctor_id, d.site_code,
  CASE WHEN c < 0.04 THEN 'cancelled' WHEN age < 0.03 THEN 'booked' WHEN c < 0.045 THEN 'missed' ELSE 'done' END,
  starts_at, starts_at + (1 + i % 4) * interval '15 minutes', CASE WHEN i % 3 = 0 THEN repeat(h, 4) END
FROM (SELECT i, h, 1 - 2 * i::float8 / ${row_count} age, timestamp '2023-02-01' + i * interval '189 seconds' + get_byte(r, 7) * interval '1 hour 1 ms' starts_at,
        (get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 8)) / 16777216::float8 a,
        1 + (get_byte(r, 2) * 256 + get_byte(r, 3)) % 900 doctor_id, (get_byte(r, 4) * 256 + get_byte(r, 5)) / 65536::float8 c
      FROM generate_series(${first} / 2 + 1, ${last} / 2) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers JOIN doctors d ON d.id = doctor_id;
INSERT INTO diagnoses SELECT id, n, chr(65 + k / 100) || lpad((k % 100)::text, 2, '0') || '.' || id % 3
FROM visits, generate_series(1, 1 + (id % 5 / 2)::int) n, LATERAL (SELECT floor(2000 * ((id * 7919 + n * 3571) % 100003 / 100003::float8) ^ 5)::int k) r
WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND state = 'done';
INSERT INTO measurements SELECT patient_id, kind, starts_at + id % 977 * interval '1 microsecond', 60 + id * 31 % 120
FROM visits, unnest(ARRAY['weight', 'pressure', 'glucose']) WITH ORDINALITY k(kind, n) WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND state = 'done' AND id % (n * n) = 0;
INSERT INTO invoices SELECT to_char(starts_at, 'YYYY') || '-' || lpad(v.id::text, 7, '0'), v.id, insurer_id, 2000 + v.id * 7907 % 40009, starts_at::date + 2,
  CASE WHEN v.id % 83 > 0 AND v.id < ${row_count} * 0.475 THEN starts_at::date + 10 + (v.id % 40)::int END
FROM visits v JOIN patients p ON p.id = patient_id WHERE v.id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND state = 'done' AND v.id % 211 > 0;
