-- Loads the posts ${first} / 4 to ${last} / 4. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO posts
SELECT md5('p' || i)::uuid, 1 + floor(400 * a ^ 4), md5((1 + floor(80000 * b ^ 3))::text)::uuid, 'Post ' || h, (i::int8 * 104729 % 1000003) / 1000::float8, i % 4001 = 0,
  CASE WHEN i % 53 > 0 THEN timestamptz '2025-01-01' + i * interval '126 seconds' END, CASE WHEN i % 31 = 0 THEN timestamptz '2026-01-01' END
FROM (SELECT i, h, (get_byte(r, 0) * 256 + get_byte(r, 1)) / 65536::float8 a, (get_byte(r, 2) * 65536 + get_byte(r, 3) * 256 + get_byte(r, 4)) / 16777216::float8 b
      FROM generate_series(${first} / 4 + 1, ${last} / 4) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers;
INSERT INTO comments
SELECT i, md5('p' || CASE WHEN i % 3 = 0 THEN 1 + i / 4000 * 1000 ELSE 1 + (i - 1) / 4 END)::uuid, CASE WHEN i % 3 = 0 AND i % 4000 > 60 THEN i - 3 * (1 + i % 7) END,
  md5((1 + floor(80000 * ((get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 2)) / 16777216::float8) ^ 3))::text)::uuid,
  'Comment ' || md5(i::text), timestamptz '2025-01-01 01:00' + i * interval '31.5 seconds'
FROM generate_series(${first}, ${last}) i, decode(md5('c' || i), 'hex') r;
INSERT INTO votes
SELECT id, CASE WHEN id % 10 < 4 THEN 'Post' ELSE 'Comment' END, CASE WHEN id % 10 < 4 THEN post_id::text ELSE (id / 6 * 6)::text END, author_id, CASE WHEN id % 14 = 0 THEN -1 ELSE 1 END
FROM comments WHERE id BETWEEN ${first} AND ${last} AND id % 2 = 0;
INSERT INTO notifications SELECT id, author_id, id, CASE WHEN id < ${row_count} * 0.97 AND id % 200 > 0 THEN created_at + interval '1 day' END
FROM comments WHERE id BETWEEN ${first} AND ${last} AND id % 4 = 0;
INSERT INTO reports SELECT i / 97, i, CASE WHEN i % 5 = 0 THEN 'abuse' ELSE 'spam' END, i < ${row_count} * 0.98 FROM generate_series(${first}, ${last}) i WHERE i % 97 = 0;
