-- Loads the pipelines ${first} / 5 to ${last} / 5. Both servers draw the same pseudo-random numbers from md5().
INSERT INTO pipelines
SELECT i, 1 + floor(20000 * a ^ 5), 1 + floor(30000 * b ^ 4), CASE WHEN d < 0.4 THEN 'main' ELSE 'topic-' || i / 900 || '-' || i % 7 END, h,
  CASE WHEN age < 0.002 THEN 'running' WHEN c < 0.12 THEN 'failed' WHEN c < 0.125 THEN 'cancelled' ELSE 'passed' END,
  timestamptz '2025-01-01' + i * interval '157 seconds', CASE WHEN age >= 0.002 THEN 30 + i::int8 * 7919 % 3001 END
FROM (SELECT i, h, 1 - 5 * i::float8 / ${row_count} age, (get_byte(r, 0) * 65536 + get_byte(r, 1) * 256 + get_byte(r, 8)) / 16777216::float8 a,
        (get_byte(r, 2) * 256 + get_byte(r, 3)) / 65536::float8 b, (get_byte(r, 4) * 256 + get_byte(r, 5)) / 65536::float8 c, get_byte(r, 6) / 256::float8 d
      FROM generate_series(${first} / 5 + 1, ${last} / 5) i, md5(i::text) h, decode(md5(h), 'hex') r) random_numbers;
INSERT INTO jobs
SELECT id * 5 + n, id, project_id, CASE WHEN outcome <> 'running' OR n < 3 THEN 1 + floor(600 * ((id * 5 + n) * 7907 % 10007 / 10007::float8) ^ 2) END,
  (ARRAY['lint', 'build', 'test', 'package', 'deploy'])[n], CASE WHEN outcome = 'running' AND n >= 3 THEN 'pending' WHEN outcome = 'running' OR n = 1 + id % 4 THEN outcome ELSE 'passed' END,
  (id + n) % 41 = 0, jsonb_build_object('image', 'image' || id % 29), started_at + n * interval '1 second', started_at + seconds * n * interval '200 ms'
FROM pipelines, generate_series(1, 5) n WHERE id BETWEEN ${first} / 5 + 1 AND ${last} / 5;
INSERT INTO artifacts SELECT id * 2 + k, id, k, id * 104729 % 9999991, CASE WHEN id % 9 > 0 THEN finished_at + interval '30 days' END
FROM jobs, generate_series(0, (id % 2)::int) k WHERE pipeline_id BETWEEN ${first} / 5 + 1 AND ${last} / 5 AND name IN ('build', 'package') AND finished_at IS NOT NULL;
INSERT INTO deployments SELECT j.pipeline_id, j.id, j.project_id, CASE WHEN p.id % 6 = 0 THEN 'production' ELSE 'staging' END, j.finished_at
FROM pipelines p JOIN jobs j ON j.pipeline_id = p.id WHERE p.id BETWEEN ${first} / 5 + 1 AND ${last} / 5 AND j.name = 'deploy' AND p.branch = 'main' AND p.outcome = 'passed';
