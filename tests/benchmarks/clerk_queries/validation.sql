-- Written after the planner's first version, and used to find its faults.
-- unassigned at a depot
SELECT id, weight FROM parcels WHERE depot_id = {12} AND trailer_id IS NULL AND status = {'created'} ORDER BY weight DESC, id LIMIT 30;
-- oldest in transit
SELECT id, created_at FROM parcels WHERE status = {'in_transit'} ORDER BY created_at, id LIMIT 25;
-- exceptions
SELECT * FROM parcels WHERE status IN ({'lost'}, {'returned'}) ORDER BY id DESC LIMIT 40;
-- not delivered for a customer
SELECT id, status FROM parcels WHERE customer_id = {2} AND status <> {'delivered'};
-- not in final states
SELECT status, count(*) FROM parcels WHERE status NOT IN ({'delivered'}, {'returned'}) AND due_date < {'2026-03-20'} GROUP BY 1;
-- two lists
SELECT count(*) FROM parcels WHERE depot_id IN ({40}, {41}, {42}) AND status IN ({'created'}, {'returned'});
-- several customers
SELECT customer_id, count(*), max(created_at) FROM parcels WHERE customer_id IN ({500}, {600}, {700}, {800}) GROUP BY 1;
-- first and last of a depot
SELECT min(created_at), max(created_at) FROM parcels WHERE depot_id = {7};
-- latest loss
SELECT max(created_at) FROM parcels WHERE status = {'lost'};
-- last activity of each depot
SELECT code, (SELECT max(created_at) FROM parcels WHERE depot_id = d.id) FROM depots d ORDER BY 1;
-- three latest per depot
SELECT d.code, p.id FROM depots d CROSS JOIN LATERAL (SELECT id FROM parcels WHERE depot_id = d.id ORDER BY created_at DESC, id DESC LIMIT 3) p WHERE region = {'region 5'};
-- today's count per depot
SELECT d.code, count(p.id) FROM depots d LEFT JOIN parcels p ON p.depot_id = d.id AND p.created_at >= {'2026-03-31'} GROUP BY 1;
-- losses per depot
SELECT d.code, count(p.id) FROM depots d LEFT JOIN parcels p ON p.depot_id = d.id AND p.status = {'lost'} GROUP BY 1;
-- depots without losses
SELECT code FROM depots d WHERE NOT EXISTS (SELECT FROM parcels WHERE depot_id = d.id AND status = {'lost'});
-- customers with losses
SELECT name FROM customers c WHERE EXISTS (SELECT FROM parcels WHERE customer_id = c.id AND status = {'lost'}) ORDER BY name LIMIT 50;
-- customer page with counts
SELECT c.name, (SELECT count(*) FROM parcels WHERE customer_id = c.id) FROM customers c WHERE name LIKE {'Customer a%'} ORDER BY name, id LIMIT 25;
-- idle gold customers
SELECT c.id FROM customers c LEFT JOIN parcels p ON p.customer_id = c.id AND p.created_at > {'2026-03-25'} WHERE c.tier = {'gold'} AND p.id IS NULL;
-- trailer loads
SELECT trailer_id, count(*), sum(weight) FROM parcels WHERE trailer_id BETWEEN {10} AND {30} GROUP BY 1 HAVING sum(weight) > {100};
-- trailers in use
SELECT count(DISTINCT trailer_id) FROM parcels WHERE trailer_id IS NOT NULL;
-- dashboard tiles
SELECT (SELECT count(*) FROM parcels WHERE status = {'created'}), (SELECT count(*) FROM parcels WHERE status = {'lost'}), (SELECT count(*) FROM claims WHERE state = {'open'}), (SELECT max(scanned_at) FROM events);
-- a device's shift
SELECT e.scanned_at, p.tracking_code FROM events e JOIN parcels p ON p.id = e.parcel_id WHERE device_id = {77} AND scanned_at >= {'2026-03-20'} ORDER BY 1, 2;
-- latest damage
SELECT e.parcel_id, p.service FROM events e JOIN parcels p ON p.id = e.parcel_id WHERE kind = {'damaged'} ORDER BY scanned_at DESC, 1 LIMIT 10;
-- live feed
SELECT e.scanned_at, p.tracking_code, d.code, c.name FROM events e JOIN parcels p ON p.id = e.parcel_id JOIN depots d ON d.id = e.depot_id JOIN customers c ON c.id = p.customer_id ORDER BY e.scanned_at DESC, p.id LIMIT 50;
-- events of a customer
SELECT e.* FROM events e WHERE parcel_id IN (SELECT id FROM parcels WHERE customer_id = {900}) ORDER BY scanned_at DESC, parcel_id LIMIT 100;
-- last scan on a trailer
SELECT DISTINCT ON (p.id) p.id, e.kind, e.scanned_at FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE trailer_id = {99} ORDER BY p.id, e.scanned_at DESC;
-- scans per hour
SELECT date_trunc('hour', scanned_at), count(*), count(DISTINCT device_id) FROM events WHERE scanned_at >= {'2026-03-30'} AND scanned_at < {'2026-03-31'} GROUP BY 1;
-- dwell times
SELECT parcel_id, number, scanned_at - lag(scanned_at) OVER (PARTITION BY parcel_id ORDER BY number) FROM events WHERE parcel_id BETWEEN {5000} AND {5200};
-- heaviest per service
SELECT * FROM (SELECT id, service, row_number() OVER (PARTITION BY service ORDER BY weight DESC, id) n FROM parcels WHERE created_at >= {'2026-03-30'}) r WHERE n <= {3};
-- top depots with names
WITH volume AS (SELECT depot_id, count(*) n FROM parcels WHERE status = {'returned'} GROUP BY 1) SELECT code, n FROM volume JOIN depots ON id = depot_id ORDER BY n DESC, code LIMIT 10;
-- claims by tier
SELECT tier, count(*), sum(amount) FROM claims l JOIN parcels p ON p.id = l.parcel_id JOIN customers c ON c.id = p.customer_id WHERE opened_at >= {'2026-03-20'} GROUP BY 1;
-- claims of a customer
SELECT l.* FROM claims l JOIN parcels p ON p.id = l.parcel_id JOIN customers c ON c.id = p.customer_id WHERE c.id = {1} ORDER BY opened_at DESC, l.id LIMIT 10;
-- customer at a depot
SELECT p.id FROM depots d, parcels p, customers c WHERE d.id = p.depot_id AND c.id = p.customer_id AND d.code = {'D1'} AND lower(c.email) = {'user2500@example.com'};
-- search through a view
SELECT id, name FROM parcel_details WHERE tier = {'gold'} AND status = {'returned'} ORDER BY id LIMIT 20;
-- same-day neighbours
SELECT b.id FROM parcels a JOIN parcels b ON b.depot_id = a.depot_id AND b.created_at BETWEEN a.created_at - interval '1 hour' AND a.created_at WHERE a.id = {700000};
-- union of two searches
SELECT id FROM parcels WHERE customer_id = {321} UNION SELECT parcel_id FROM claims WHERE opened_at > {'2026-04-02'} ORDER BY 1 DESC LIMIT 30;
-- page with a total
SELECT id, weight, count(*) OVER () FROM parcels WHERE depot_id = {90} AND created_at >= {'2026-03-01'} ORDER BY created_at DESC, id LIMIT 20;
-- joined page with an offset
SELECT p.id, p.weight, c.name FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE p.depot_id = {2} ORDER BY p.created_at DESC, p.id DESC LIMIT 25 OFFSET {1000};
-- rare service
SELECT id FROM parcels WHERE service = {'overnight'} AND weight > {25} ORDER BY created_at DESC, id DESC LIMIT 20;
-- customer's monthly statement
SELECT date_trunc('month', created_at), service, count(*), sum(weight) FROM parcels WHERE customer_id = {1} GROUP BY ROLLUP (1, 2);
-- regional summary
SELECT region, status, count(*), avg(weight) FROM parcels p JOIN depots d ON d.id = p.depot_id GROUP BY 1, 2;
