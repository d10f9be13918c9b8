-- Loads the parcels ${first} to ${last}. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO parcels
SELECT i, 'TV' || upper(substr(h, 1, 14)), 1 + floor(50000 * a ^ 3), 1 + floor(300 * b ^ 3),
  CASE WHEN status = 'in_transit' THEN 1 + i % 400 END, status,
  CASE WHEN d < 0.02 THEN 'overnight' WHEN d < 0.2 THEN 'express' ELSE 'standard' END, (10 + i::int8 * 7919 % 3000) / 100.0,
  created_at, created_at::date + 3, CASE WHEN status = 'delivered' THEN created_at + (20 + i % 70) * interval '1 hour' END,
  'Recipient ' || substr(h, 15, 10)
FROM (SELECT *, CASE WHEN c < 0.0005 THEN 'lost' WHEN c < 0.01 THEN 'returned' WHEN age < 0.02 AND c < 0.6 THEN 'created'
                     WHEN age < 0.1 AND c < 0.8 THEN 'in_transit' ELSE 'delivered' END status,
        date_trunc('minute', timestamptz '2026-04-01' - age * interval '2160 hours') created_at
      FROM (SELECT i, h, 1 - i::float8 / ${parcel_count} age,
              (get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 8)) / 16777216::float8 a,
              (get_byte(r, 2) * 256 + get_byte(r, 3)) / 65536::float8 b,
              (get_byte(r, 4) * 256 + get_byte(r, 5)) / 65536::float8 c, get_byte(r, 6) / 256::float8 d
            FROM generate_series(${first}, ${last}) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers) parcel_rows;
INSERT INTO events
SELECT id, n, 1 + (depot_id - 1 + (n - 1) * (id % 7)) % 300, 1 + (id * 31 + n * 977) % 2000,
  CASE WHEN (id + n) % 499 = 0 THEN 'damaged' WHEN n = 1 THEN 'accepted' ELSE 'sorted' END,
  created_at + (n - 1) * interval '5 hours' + id % 60 * interval '1 second'
FROM parcels, generate_series(1, 2 + (id % 3)::int) n WHERE id BETWEEN ${first} AND ${last};
INSERT INTO claims
SELECT id / 50, id, CASE WHEN id % 1150 = 0 THEN 'open' ELSE 'closed' END, id % 9973 / 10.0, created_at + interval '2 days'
FROM parcels WHERE id BETWEEN ${first} AND ${last} AND id % 50 = 0;
INSERT INTO declarations
SELECT id, jsonb_strip_nulls(jsonb_build_object('origin', CASE WHEN id % 997 = 0 THEN 'IS' ELSE 'C' || id % 41 END,
  'insured', id % 3 = 0, 'remark', CASE WHEN id % 7 = 0 THEN 'Leave it with ' || recipient END,
  'value', jsonb_build_object('amount', weight * 3, 'currency', CASE WHEN id % 4 = 0 THEN 'USD' ELSE 'EUR' END),
  'items', jsonb_build_array(jsonb_build_object('category', 'category ' || id % 23, 'quantity', 1 + id % 9),
                             jsonb_build_object('category', 'category ' || id % 11, 'quantity', 1))))
FROM parcels WHERE id BETWEEN ${first} AND ${last} AND id % 5 = 0;
