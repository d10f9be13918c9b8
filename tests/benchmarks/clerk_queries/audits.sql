-- Written after the planner was corrected for the reports.
-- latest event of a customer's parcels
SELECT p.id, e.kind FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE customer_id = {40} AND e.number = (SELECT max(number) FROM events WHERE parcel_id = p.id);
-- latest event by an anti-join
SELECT count(*) FROM events a LEFT JOIN events b ON b.parcel_id = a.parcel_id AND b.number > a.number WHERE b.parcel_id IS NULL AND a.device_id = {77};
-- scan counts of lost parcels
SELECT id, n FROM parcels JOIN (SELECT parcel_id, count(*) n FROM events GROUP BY 1) counts ON parcel_id = id WHERE status = {'lost'};
-- scan counts of a page
SELECT p.id, count(e.number) FROM parcels p LEFT JOIN events e ON e.parcel_id = p.id WHERE p.depot_id = {2} GROUP BY p.id ORDER BY p.id DESC LIMIT 25;
-- distinct page of a join
SELECT DISTINCT p.id, p.recipient FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE e.kind = {'sorted'} ORDER BY p.id, p.recipient LIMIT 20;
-- existence of damage
SELECT EXISTS (SELECT FROM events e JOIN parcels p ON p.id = e.parcel_id WHERE kind = {'damaged'} AND service = {'express'});
-- capped count
SELECT count(*) FROM (SELECT FROM parcels WHERE service = {'express'} AND weight > {20} LIMIT 10000) capped;
-- gaps in the numbering
SELECT count(*) FROM claims a WHERE NOT EXISTS (SELECT FROM claims b WHERE b.id = a.id + 1);
-- overlapping claims
SELECT count(*) FROM claims a JOIN claims b ON b.opened_at BETWEEN a.opened_at AND a.opened_at + interval '1 hour' AND a.id <> b.id AND a.amount < b.amount;
-- repeated shipments
SELECT count(*) FROM parcels a JOIN parcels b ON b.customer_id = a.customer_id AND b.weight = a.weight AND b.id > a.id WHERE a.status = {'returned'};
-- next parcel of the customer
SELECT a.id, (SELECT min(id) FROM parcels b WHERE b.customer_id = a.customer_id AND b.id > a.id) FROM parcels a WHERE status = {'lost'};
-- previous scan of the device
SELECT e.parcel_id, earlier.scanned_at FROM events e LEFT JOIN LATERAL (SELECT scanned_at FROM events WHERE device_id = e.device_id AND scanned_at < e.scanned_at ORDER BY scanned_at DESC LIMIT 1) earlier ON true WHERE kind = {'damaged'};
-- scans near a damage
SELECT count(*) FROM events a JOIN events b ON b.device_id = a.device_id AND b.scanned_at BETWEEN a.scanned_at - interval '2 hours' AND a.scanned_at WHERE a.kind = {'damaged'};
-- amounts that equal a key
SELECT count(p.id) FROM claims l LEFT JOIN parcels p ON p.id = l.amount * 5 AND p.id < {60000};
-- join by text
SELECT count(*) FROM parcels p JOIN depots d ON d.code = 'D' || p.depot_id WHERE region = {'region 3'};
-- join by either depot
SELECT d.code, count(*) FROM depots d JOIN parcels p ON p.depot_id = d.id OR p.trailer_id = d.id WHERE d.id BETWEEN {200} AND {205} GROUP BY 1;
-- join that matches NULL
SELECT count(*) FROM parcels p JOIN (VALUES (3), (NULL)) chosen (trailer) ON p.trailer_id IS NOT DISTINCT FROM trailer;
-- heavier than all lost ones
SELECT count(*) FROM parcels WHERE weight >= ALL (SELECT weight FROM parcels WHERE status = {'lost'});
-- pairs in a subquery
SELECT count(*) FROM parcels WHERE (depot_id, weight) IN (SELECT depot_id, max(weight) FROM parcels GROUP BY 1);
-- parcels of frequent customers
SELECT count(*), sum(weight) FROM parcels WHERE customer_id IN (SELECT customer_id FROM parcels GROUP BY 1 HAVING count(*) > {500});
-- customers with only delivered parcels
SELECT count(*) FROM customers c WHERE country = {'FR'} AND id NOT IN (SELECT customer_id FROM parcels WHERE status <> {'delivered'});
-- nested existence
SELECT count(*) FROM customers c WHERE EXISTS (SELECT FROM parcels p WHERE customer_id = c.id AND EXISTS (SELECT FROM claims WHERE parcel_id = p.id AND state = {'open'}));
-- depots without an open claim
SELECT code FROM depots d WHERE NOT EXISTS (SELECT FROM parcels p JOIN claims l ON l.parcel_id = p.id WHERE p.depot_id = d.id AND state = {'open'});
-- counters of each depot
SELECT code, (SELECT count(*) FROM parcels WHERE depot_id = d.id AND status = {'returned'}), (SELECT count(*) FROM parcels WHERE depot_id = d.id AND created_at > {'2026-03-25'}) FROM depots d;
-- unindexed counters of a region
SELECT code, (SELECT count(*) FROM events WHERE depot_id = d.id) FROM depots d WHERE id <= {6};
-- dashboard tiles
SELECT count(*) FILTER (WHERE status = 'lost'), min(created_at), max(created_at), count(DISTINCT depot_id) FROM parcels WHERE created_at >= {'2026-03-01'};
-- count and extremes
SELECT min(id), max(id), min(due_date) FROM parcels;
-- customers by their last parcel
SELECT c.id FROM customers c ORDER BY (SELECT max(id) FROM parcels WHERE customer_id = c.id) NULLS LAST, 1 LIMIT 10;
-- all customers with totals
SELECT c.id, c.name, count(p.id), coalesce(sum(weight), 0) FROM customers c LEFT JOIN parcels p ON p.customer_id = c.id GROUP BY c.id ORDER BY 4 DESC, 1 LIMIT 50;
-- parcels by customer name
SELECT c.name, p.id FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE p.status = {'in_transit'} ORDER BY c.name, p.id LIMIT 50;
-- priority order
SELECT id FROM parcels WHERE status <> {'delivered'} ORDER BY CASE service WHEN 'overnight' THEN 0 WHEN 'express' THEN 1 ELSE 2 END, due_date, id LIMIT 30;
-- trailers with NULL last
SELECT id FROM parcels ORDER BY trailer_id DESC NULLS LAST, id LIMIT 10;
-- nearest weight
SELECT id FROM parcels WHERE depot_id = {1} ORDER BY abs(weight - {12.345}), id LIMIT 5;
-- rank of a parcel
SELECT position FROM (SELECT id, rank() OVER (ORDER BY weight DESC) position FROM parcels WHERE depot_id <= {2}) ranked WHERE id % 50000 = {7};
-- status changes
SELECT count(*) FROM (SELECT status <> lag(status) OVER (PARTITION BY customer_id ORDER BY id) is_changed FROM parcels) changes WHERE is_changed;
-- trailing day of claims
SELECT max(total) FROM (SELECT sum(amount) OVER (ORDER BY opened_at RANGE interval '1 day' PRECEDING) total FROM claims) totals;
-- trailing maximum
SELECT sum(peak) FROM (SELECT max(amount) OVER (ORDER BY id ROWS 200 PRECEDING) peak FROM claims) peaks;
-- sessions of a device
SELECT max(session) FROM (SELECT sum(is_start::int) OVER (ORDER BY scanned_at) session FROM (SELECT scanned_at, scanned_at - lag(scanned_at) OVER (ORDER BY scanned_at) > interval '1 hour' is_start FROM events WHERE device_id = {5}) starts) sessions;
-- union of searches
SELECT id FROM parcels WHERE customer_id = {3} UNION SELECT parcel_id FROM events WHERE device_id = {3} UNION SELECT parcel_id FROM claims WHERE state = {'open'} ORDER BY 1 LIMIT 100;
-- filter above a union
SELECT count(*) FROM (SELECT id, created_at AS at FROM parcels UNION SELECT parcel_id, scanned_at FROM events) history WHERE id = {4242};
-- join to a union
SELECT count(*) FROM claims l JOIN (SELECT id FROM parcels UNION ALL SELECT parcel_id FROM events) history ON history.id = l.parcel_id WHERE state = {'open'};
-- uploaded list
SELECT position, status FROM unnest(ARRAY(SELECT n * 397 FROM generate_series(1, 2000) n)) WITH ORDINALITY uploaded (id, position) LEFT JOIN parcels USING (id) ORDER BY 1;
-- any of several patterns
SELECT count(*) FROM parcels WHERE recipient LIKE ANY (ARRAY['%dead%', '%face%', '%0000']);
-- prefixes of codes
SELECT left(tracking_code, 4), count(*) FROM parcels GROUP BY 1;
-- mail domains
SELECT split_part(lower(email), '@', 2), count(*) FROM customers GROUP BY 1;
-- cleaned names
SELECT count(*) FROM parcels WHERE id <= {200000} AND regexp_replace(recipient, '[^0-9]', '', 'g') = {'123456'};
-- concatenated search
SELECT count(*) FROM parcel_details WHERE lower(concat_ws(' ', recipient, name, code)) LIKE {'%abc%d12%'};
-- backlog by day
SELECT day, (SELECT count(*) FROM parcels WHERE created_at < day AND (delivered_at IS NULL OR delivered_at >= day)) FROM generate_series(timestamptz '2026-03-01', '2026-03-07', '1 day') day;
-- ages of open parcels
SELECT extract(day FROM timestamptz '2026-04-02' - created_at)::int / 7, count(*) FROM parcels WHERE delivered_at IS NULL GROUP BY 1;
-- delivery percentiles
SELECT percentile_disc(ARRAY[0.5, 0.9, 0.99]) WITHIN GROUP (ORDER BY extract(epoch FROM delivered_at - created_at)) FROM parcels WHERE service = {'express'};
-- one month by its parts
SELECT count(*) FROM events WHERE extract(year FROM scanned_at) = {2026} AND extract(month FROM scanned_at) = {2};
-- lists of trailers
SELECT depot_id, array_agg(DISTINCT trailer_id ORDER BY trailer_id) FROM parcels WHERE trailer_id IS NOT NULL GROUP BY 1;
-- cube of claims
SELECT state, service, region, sum(amount) FROM claims l JOIN parcel_details p ON p.id = l.parcel_id GROUP BY CUBE (1, 2, 3);
-- declared value by region
SELECT region, sum((document #>> '{value,amount}')::numeric) FROM declarations JOIN parcel_details ON id = parcel_id WHERE (document ->> 'insured')::bool GROUP BY 1;
-- declarations with a category
SELECT count(*) FROM declarations WHERE document -> 'items' @> '[{"category": "category 22"}]';
-- most valuable declarations
SELECT parcel_id FROM declarations ORDER BY document -> 'value' -> 'amount' DESC, 1 LIMIT 10;
-- materialized subset
WITH recent AS MATERIALIZED (SELECT id, depot_id, weight FROM parcels WHERE created_at >= {'2026-03-01'}) SELECT r.depot_id, count(*) FROM recent r JOIN events e ON e.parcel_id = r.id GROUP BY 1;
-- loose index scan
WITH RECURSIVE devices AS (SELECT min(device_id) id FROM events UNION ALL SELECT (SELECT min(device_id) FROM events WHERE device_id > id) FROM devices WHERE id IS NOT NULL) SELECT count(id) FROM devices;
