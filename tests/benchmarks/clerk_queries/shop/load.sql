-- Loads the orders ${first} / 2 to ${last} / 2. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO orders
SELECT i, h::uuid, 1 + floor(100000 * a ^ 3),
  CASE WHEN c < 0.0004 THEN 'disputed' WHEN c < 0.03 THEN 'cancelled' WHEN age < 0.004 THEN 'pending' WHEN age < 0.015 THEN 'shipped' ELSE 'complete' END,
  CASE WHEN d < 0.05 THEN 1 + floor(100 * (1 - age)) END, (500 + i::int8 * 7919 % 90000) / 100.0, CASE WHEN i % 13 = 0 THEN 'Note ' || h END,
  placed_at, placed_at + floor(200 * b ^ 4) * interval '1 hour' + i % 60 * interval '1 second'
FROM (SELECT *, date_trunc('second', timestamp '2026-01-01' - age * interval '17520 hours') placed_at
      FROM (SELECT i, h, 1 - 2 * i::float8 / ${row_count} age,
              (get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 8)) / 16777216::float8 a,
              (get_byte(r, 2) * 256 + get_byte(r, 3)) / 65536::float8 b,
              (get_byte(r, 4) * 256 + get_byte(r, 5)) / 65536::float8 c, get_byte(r, 6) / 256::float8 d
            FROM generate_series(${first} / 2 + 1, ${last} / 2) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers) order_rows;
INSERT INTO items
SELECT id * 4 + n, id, 1 + floor(40000 * ((get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 2)) / 16777216::float8) ^ 3),
  1 + get_byte(r, 3) / 100, (100 + get_byte(r, 4) * 37) / 100.0
FROM orders, generate_series(0, (id % 4)::int) n, decode(md5((id * 4 + n)::text), 'hex') r WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2;
INSERT INTO payments
SELECT id * 2 + n, id, CASE WHEN id % 211 = 0 THEN 'cheque' WHEN id % 5 = 0 THEN 'wallet' ELSE 'card' END,
  CASE WHEN n = 0 AND id % 19 = 0 THEN 'declined' ELSE 'settled' END, total, placed_at + (1 + 30 * n) * interval '1 minute'
FROM orders, generate_series(0, CASE WHEN id % 19 = 0 THEN 1 ELSE 0 END) n
WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND state <> 'cancelled' AND id % 3001 <> 0;
INSERT INTO reviews
SELECT i.id, product_id, user_id, 1 + least(i.id / 7 % 9, 4), 'Review ' || md5(i.id::text), placed_at + interval '9 days' + i.id % 4 * interval '1 ms'
FROM orders o JOIN items i ON i.order_id = o.id WHERE o.id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND i.id % 7 = 0;
