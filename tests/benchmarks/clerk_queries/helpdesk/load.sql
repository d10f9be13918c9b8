-- Loads the tickets ${first} / 2 to ${last} / 2. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO tickets
SELECT i, tenant_id, md5(contact::text)::uuid, CASE WHEN status <> 'new' THEN tenant_id * 10 - 9 + floor(10 * b ^ 2) END, status::ticket_status,
  CASE WHEN d < 0.01 THEN 3 WHEN d < 0.1 THEN 2 ELSE 1 END, 'About ' || h, i % 701 = 0, created_at,
  CASE WHEN status IN ('solved', 'spam') THEN created_at + (1 + i % 97) * interval '1 hour' END, created_at + interval '3 days'
FROM (SELECT *, 1 + floor(500 * ((contact - 0.5) / 100000) ^ 4) tenant_id, timestamptz '2025-01-01' + i * interval '63 seconds' created_at,
        CASE WHEN c < 0.02 THEN 'spam' WHEN c > 0.999 THEN 'waiting' WHEN age < 0.003 THEN 'new' WHEN age < 0.03 AND c < 0.7 THEN 'open' ELSE 'solved' END status
      FROM (SELECT i, h, 1 - 2 * i::float8 / ${row_count} age, 1 + (get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 8)) % 100000 contact,
              (get_byte(r, 2) * 256 + get_byte(r, 3)) / 65536::float8 b,
              (get_byte(r, 4) * 256 + get_byte(r, 5)) / 65536::float8 c, get_byte(r, 6) / 256::float8 d
            FROM generate_series(${first} / 2 + 1, ${last} / 2) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers) ticket_rows;
INSERT INTO messages
SELECT id * 8 + n, id, CASE WHEN n % 2 = 0 THEN agent_id END, (id + n) % 6 > 0, 'Message ' || md5((id * 8 + n)::text), created_at + (n - 1) * interval '47 minutes'
FROM tickets, generate_series(1, 1 + (id % 4)::int) n WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2;
INSERT INTO ticket_tags
SELECT DISTINCT id, 1 + floor(300 * ((id * 7919 + n * 3571) % 10007 / 10007::float8) ^ 5)
FROM tickets, generate_series(1, (id % 3)::int) n WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2;
INSERT INTO charges SELECT id, tenant_id, id, created_at::date, id % 4999 / 100.0, subject FROM tickets WHERE id BETWEEN ${first} / 2 + 1 AND ${last} / 2 AND id % 5 > 0;
