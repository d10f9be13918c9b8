-- Reports and searches of many shapes, most of which no index serves.
-- volume by region and tier
SELECT region, tier, count(*), sum(weight) FROM parcel_details GROUP BY 1, 2;
-- events by service
SELECT service, kind, count(*) FROM parcels p JOIN events e ON e.parcel_id = p.id GROUP BY 1, 2;
-- damage by country
SELECT country, count(*) FROM events e JOIN parcels p ON p.id = e.parcel_id JOIN customers c ON c.id = p.customer_id WHERE kind = {'damaged'} GROUP BY 1;
-- flows between regions
SELECT a.region, b.region, count(*) FROM events e JOIN parcels p ON p.id = e.parcel_id JOIN depots a ON a.id = p.depot_id JOIN depots b ON b.id = e.depot_id WHERE number = {2} GROUP BY 1, 2;
-- consecutive scans
SELECT count(*) FROM events a JOIN events b ON b.parcel_id = a.parcel_id AND b.number = a.number + 1 WHERE a.depot_id = b.depot_id;
-- customers without parcels
SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT FROM parcels WHERE customer_id = c.id);
-- customers without overnight parcels
SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT FROM parcels WHERE customer_id = c.id AND service = {'overnight'});
-- parcels without a third scan
SELECT count(*) FROM parcels p LEFT JOIN events e ON e.parcel_id = p.id AND e.number = {3} WHERE e.parcel_id IS NULL;
-- damaged but unclaimed
SELECT count(*) FROM events WHERE kind = {'damaged'} AND parcel_id NOT IN (SELECT parcel_id FROM claims);
-- claimed or damaged
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT FROM claims WHERE parcel_id = p.id) OR EXISTS (SELECT FROM events WHERE parcel_id = p.id AND kind = {'damaged'});
-- lapsed customers
SELECT count(*) FROM (SELECT customer_id FROM parcels WHERE created_at < {'2026-02-01'} EXCEPT SELECT customer_id FROM parcels WHERE created_at >= {'2026-03-01'}) lapsed;
-- customers of both services
SELECT count(*) FROM (SELECT customer_id FROM parcels WHERE service = {'overnight'} INTERSECT SELECT customer_id FROM parcels WHERE status = {'returned'}) both_kinds;
-- above the mean weight
SELECT count(*) FROM parcels WHERE weight > (SELECT avg(weight) FROM parcels);
-- above the depot's mean weight
SELECT count(*) FROM parcels p WHERE status = {'lost'} AND depot_id > {50} AND weight > (SELECT avg(weight) FROM parcels WHERE depot_id = p.depot_id);
-- above the customer's mean weight
SELECT count(*) FROM parcels JOIN (SELECT customer_id, avg(weight) mean FROM parcels GROUP BY 1) means USING (customer_id) WHERE weight > {1.9} * mean;
-- distinct customers by depot
SELECT depot_id, count(DISTINCT customer_id) FROM parcels GROUP BY 1;
-- distinct recipients
SELECT count(DISTINCT recipient) FROM parcels;
-- distinct devices and depots
SELECT count(*) FROM (SELECT DISTINCT device_id, depot_id FROM events) pairs;
-- distinct kinds
SELECT DISTINCT kind FROM events;
-- distinct devices
SELECT DISTINCT device_id FROM events ORDER BY 1;
-- last scan of each device
SELECT DISTINCT ON (device_id) device_id, scanned_at, parcel_id FROM events ORDER BY device_id, scanned_at DESC, parcel_id;
-- last time of each device
SELECT device_id, max(scanned_at) FROM events GROUP BY 1;
-- three heaviest of each depot
SELECT depot_id, id FROM (SELECT depot_id, id, row_number() OVER (PARTITION BY depot_id ORDER BY weight DESC, id) n FROM parcels) ranked WHERE n <= {3};
-- three latest of each depot
SELECT d.code, p.created_at FROM depots d, LATERAL (SELECT created_at FROM parcels WHERE depot_id = d.id ORDER BY created_at DESC LIMIT 3) p;
-- page by row number
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) n FROM parcels WHERE service = {'express'}) numbered WHERE n > {100} AND n <= {150};
-- longest gap between scans
SELECT max(gap) FROM (SELECT scanned_at - lag(scanned_at) OVER (PARTITION BY parcel_id ORDER BY number) gap FROM events) gaps;
-- share of each depot
SELECT depot_id, round(100 * sum(weight) / sum(sum(weight)) OVER (), 3) FROM parcels GROUP BY 1;
-- weight deciles
SELECT decile, max(weight) FROM (SELECT weight, ntile(10) OVER (ORDER BY weight) decile FROM parcels WHERE service = {'express'}) deciles GROUP BY 1;
-- page with a total
SELECT id, count(*) OVER () FROM parcels WHERE service = {'express'} ORDER BY id DESC LIMIT 20;
-- weekly moving mean
SELECT day, avg(n) OVER (ORDER BY day ROWS 6 PRECEDING) FROM (SELECT scanned_at::date AS day, count(*) n FROM events GROUP BY 1) days;
-- median weight by service
SELECT service, percentile_disc(0.5) WITHIN GROUP (ORDER BY weight) FROM parcels GROUP BY 1;
-- rollup of statuses
SELECT service, status, count(*) FROM parcels GROUP BY ROLLUP (1, 2);
-- slowest deliveries
SELECT id, recipient FROM parcels WHERE delivered_at IS NOT NULL ORDER BY delivered_at - created_at DESC, id LIMIT 25;
-- deep page by recipient
SELECT id FROM parcels ORDER BY recipient, id LIMIT 20 OFFSET 200000;
-- heaviest with their customers
SELECT id, name, code FROM parcel_details ORDER BY weight DESC, id LIMIT 10;
-- latest of a rare country
SELECT p.id FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE country = {'IS'} AND service = {'overnight'} ORDER BY p.created_at DESC, p.id LIMIT 10;
-- oldest on a trailer
SELECT id FROM parcels WHERE trailer_id IN ({7}, {8}, {9}) AND weight > {5} ORDER BY id LIMIT 5;
-- latest match of a name
SELECT id FROM parcels WHERE recipient LIKE {'%abcde%'} ORDER BY id DESC LIMIT 10;
-- substring of a recipient
SELECT id FROM parcels WHERE recipient LIKE {'%beef%'};
-- search in two fields
SELECT id FROM parcels WHERE recipient ILIKE {'%C0FFE%'} OR tracking_code ILIKE {'%c0ffe%'};
-- suffix of a code
SELECT id FROM parcels WHERE right(tracking_code, 4) = {'00AA'};
-- regular expression
SELECT count(*) FROM parcels WHERE tracking_code ~ {'^TV[0-9]+A[0-9]+B'};
-- search across a join
SELECT p.id FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE c.email = {'User4711@example.com'} OR p.tracking_code = {'TVC4CA4238A0B923'};
-- alternatives across a join
SELECT count(*) FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE (c.country = {'IS'} AND p.status = {'returned'}) OR (c.tier = {'gold'} AND p.status = {'lost'});
-- alternatives that share a key
SELECT count(*) FROM parcels p, claims l WHERE (l.parcel_id = p.id AND l.state = {'open'} AND p.weight > {20}) OR (l.parcel_id = p.id AND l.amount > {900} AND p.service = {'express'});
-- lists of depots and devices
SELECT count(*) FROM events WHERE depot_id IN ({3}, {5}, {8}, {13}, {21}, {34}) AND device_id NOT IN ({1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}, {9}, {10}, {11}, {12});
-- hours of the week
SELECT extract(isodow FROM scanned_at), extract(hour FROM scanned_at), count(*) FROM events GROUP BY 1, 2;
-- local days
SELECT (created_at AT TIME ZONE 'Europe/Berlin')::date, count(*) FROM parcels GROUP BY 1;
-- formatted months
SELECT to_char(created_at, 'YYYY-MM'), service, sum(weight) FROM parcels GROUP BY 1, 2;
-- quarter hours of a week
SELECT date_bin('15 minutes', scanned_at, '2026-01-01'), count(*) FROM events WHERE scanned_at >= {'2026-03-02'} AND scanned_at < {'2026-03-09'} AND kind = {'sorted'} GROUP BY 1;
-- calendar by ranges
SELECT day, count(id) FROM generate_series(timestamptz '2026-02-01', '2026-02-28', '1 day') day LEFT JOIN parcels ON created_at >= day AND created_at < day + interval '1 day' AND service = {'overnight'} GROUP BY 1;
-- calendar by dates
SELECT day, count(id) FROM generate_series(timestamptz '2026-02-01', '2026-02-28', '1 day') day LEFT JOIN parcels ON delivered_at::date = day::date GROUP BY 1;
-- cohorts
WITH firsts AS (SELECT customer_id, date_trunc('week', min(created_at)) cohort FROM parcels GROUP BY 1) SELECT cohort, date_trunc('month', created_at), count(DISTINCT customer_id) FROM parcels JOIN firsts USING (customer_id) GROUP BY 1, 2;
-- week over week
WITH weeks AS (SELECT depot_id, date_trunc('week', created_at) week, count(*) n FROM parcels GROUP BY 1, 2) SELECT a.depot_id, a.week FROM weeks a JOIN weeks b ON b.depot_id = a.depot_id AND b.week = a.week - interval '7 days' WHERE a.n > {2} * b.n;
-- two uses of a large WITH query
WITH late AS (SELECT * FROM parcels WHERE delivered_at::date > due_date) SELECT (SELECT count(*) FROM late), (SELECT max(weight) FROM late WHERE service = {'express'});
-- chain of parcels
WITH RECURSIVE chain AS (SELECT {17}::int8 id, 1 depth UNION ALL SELECT customer_id * 19 + depth % 19, depth + 1 FROM chain JOIN parcels USING (id) WHERE depth < 5000) SELECT sum(id) FROM chain;
-- tariff bands
SELECT name, count(*) FROM parcels JOIN (VALUES ('S', 0, 2), ('M', 2, 10), ('L', 10, 20), ('XL', 20, 99)) bands (name, low, high) ON weight >= low AND weight < high GROUP BY 1;
-- pivot of statuses
SELECT depot_id, sum(CASE WHEN status = 'lost' THEN 1 ELSE 0 END), sum(CASE status WHEN 'returned' THEN weight END), count(*) FILTER (WHERE status IN ('created', 'in_transit')) FROM parcels GROUP BY 1;
-- duplicate recipients
SELECT recipient FROM parcels GROUP BY 1 HAVING count(*) > {1};
-- parcels at one depot only
SELECT count(*) FROM (SELECT parcel_id FROM events GROUP BY 1 HAVING count(DISTINCT depot_id) = {1}) single;
-- most common routes
SELECT route, count(*) FROM (SELECT string_agg(depot_id::text, '>' ORDER BY number) route FROM events WHERE parcel_id <= {300000} GROUP BY parcel_id) routes GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- activity of both tables
SELECT depot_id, count(*) FROM (SELECT depot_id FROM parcels UNION ALL SELECT depot_id FROM events) activity GROUP BY 1;
-- reconciliation
SELECT count(p.id), count(l.id) FROM parcels p FULL JOIN claims l ON l.parcel_id = p.id;
-- JSON export of a customer
SELECT json_build_object('code', tracking_code, 'events', (SELECT json_agg(json_build_object('kind', kind, 'at', scanned_at) ORDER BY number) FROM events WHERE parcel_id = p.id))::text FROM parcels p WHERE customer_id = {9};
-- JSON size of a month
SELECT sum(length(to_jsonb(p)::text)) FROM parcels p WHERE created_at < {'2026-01-15'};
-- JSON containment
SELECT count(*) FROM declarations WHERE document @> jsonb_build_object('origin', {'IS'}::text, 'insured', true);
-- JSON field totals
SELECT document ->> 'origin', sum((document -> 'value' ->> 'amount')::numeric) FROM declarations GROUP BY 1;
-- JSON array elements
SELECT item ->> 'category', sum((item ->> 'quantity')::int) FROM declarations, jsonb_array_elements(document -> 'items') item GROUP BY 1;
-- JSON key test
SELECT count(*) FROM declarations WHERE document ? {'remark'} AND document #>> '{value,currency}' = {'EUR'};
