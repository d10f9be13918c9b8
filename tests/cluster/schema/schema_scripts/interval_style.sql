SET IntervalStyle = iso_8601
SHOW IntervalStyle
SELECT x, -x, x::text, to_json(x), ARRAY[x] FROM unnest(ARRAY['0', '1 year', '14 mons 3 days', '10 s',
  '1 day -0.000001 s', '100:00:30.25', '-1 mon 2 days -03:04:05', '1 min']::interval[]) x
CREATE TABLE waits (id int PRIMARY KEY, duration interval)
INSERT INTO waits VALUES (1, '36 hours'), (2, 'P1Y2M')
ALTER TABLE waits ALTER duration TYPE text
SET IntervalStyle = other
RESET IntervalStyle
SELECT duration, duration::interval FROM waits
