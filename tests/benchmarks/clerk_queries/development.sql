-- The queries with which the planner was developed. A value in braces can be sent as a parameter.
-- common status, rare customer
SELECT * FROM parcels WHERE status = {'delivered'} AND customer_id = {4711};
-- rare status, common customer
SELECT * FROM parcels WHERE status = {'lost'} AND customer_id = {1};
-- one trailer
SELECT id, weight FROM parcels WHERE status = {'in_transit'} AND trailer_id = {17};
-- two moderately selective indexes
SELECT count(*), sum(weight) FROM parcels WHERE status = {'returned'} AND depot_id = {20};
-- tracking page
SELECT e.* FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE tracking_code = {'TVC4CA4238A0B923'} ORDER BY scanned_at DESC;
-- code prefix
SELECT id, status FROM parcels WHERE tracking_code LIKE {'TVC4CA%'};
-- customer by email
SELECT p.id, p.status FROM customers c JOIN parcels p ON p.customer_id = c.id WHERE lower(email) = {'user4711@example.com'} ORDER BY p.created_at DESC, p.id LIMIT 20;
-- optional filters
SELECT id FROM parcels WHERE ({4711}::int IS NULL OR customer_id = {4711}) AND ({'delivered'}::text IS NULL OR status = {'delivered'});
-- latest with a common status
SELECT * FROM parcels WHERE status = {'in_transit'} ORDER BY created_at DESC, id DESC LIMIT 50;
-- latest with a rare status
SELECT * FROM parcels WHERE status = {'lost'} ORDER BY created_at DESC, id DESC LIMIT 50;
-- latest of the largest customer
SELECT * FROM parcels WHERE customer_id = {1} ORDER BY created_at DESC, id DESC LIMIT 20;
-- tie-breaker
SELECT * FROM parcels ORDER BY created_at DESC, tracking_code LIMIT 50;
-- deep offset
SELECT * FROM parcels ORDER BY created_at, id LIMIT 50 OFFSET {10000};
-- keyset page
SELECT * FROM parcels WHERE (created_at, id) < ({'2026-03-01'}, {600000}) ORDER BY created_at DESC, id DESC LIMIT 50;
-- keyset page within a status
SELECT * FROM parcels WHERE status = {'delivered'} AND id > {500000} ORDER BY id LIMIT 50;
-- latest of several depots
SELECT * FROM parcels WHERE depot_id IN ({150}, {220}, {290}) ORDER BY created_at DESC, id DESC LIMIT 50;
-- latest of an array of devices
SELECT * FROM events WHERE device_id = ANY ({'{5,6,7,8}'}) ORDER BY scanned_at DESC, parcel_id, number LIMIT 30;
-- activity feed
SELECT created_at, id, 'parcel' FROM parcels UNION ALL SELECT opened_at, id, 'claim' FROM claims ORDER BY 1 DESC, 2 DESC LIMIT 40;
-- count of a status
SELECT count(*) FROM parcels WHERE status = {'in_transit'};
-- count of a depot's month
SELECT count(*) FROM parcels WHERE depot_id = {1} AND created_at >= {'2026-03-01'};
-- counts by status
SELECT status, count(*) FROM parcels GROUP BY status;
-- daily volume
SELECT created_at::date, count(*) FROM parcels WHERE created_at >= {'2026-03-25'} GROUP BY 1 ORDER BY 1;
-- one day by service
SELECT service, count(*), avg(weight) FROM parcels WHERE created_at >= {'2026-03-10'} AND created_at < {'2026-03-11'} GROUP BY 1;
-- one week by depot
SELECT depot_id, sum(weight) FROM parcels WHERE created_at >= {'2026-03-25'} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- overdue
SELECT id, due_date FROM parcels WHERE status = {'in_transit'} AND due_date < {'2026-03-27'} ORDER BY due_date, id LIMIT 100;
-- backlog by region
SELECT region, count(*) FROM depots d JOIN parcels p ON p.depot_id = d.id WHERE status = {'created'} GROUP BY 1;
-- lost parcels with names
SELECT p.id, c.name, d.code FROM customers c JOIN parcels p ON p.customer_id = c.id JOIN depots d ON d.id = p.depot_id WHERE p.status = {'lost'};
-- parcels of a rare country
SELECT count(*), sum(weight) FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE c.country = {'IS'} AND p.status = {'delivered'};
-- latest of gold customers
SELECT p.id, c.name FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE c.tier = {'gold'} ORDER BY p.created_at DESC, p.id DESC LIMIT 20;
-- open claims
SELECT l.id, p.tracking_code, c.name FROM customers c JOIN parcels p ON p.customer_id = c.id JOIN claims l ON l.parcel_id = p.id WHERE l.state = {'open'} ORDER BY l.amount DESC, l.id LIMIT 25;
-- page of a view
SELECT * FROM parcel_details WHERE region = {'region 3'} ORDER BY created_at DESC, id DESC LIMIT 25;
-- count through a view
SELECT count(*) FROM parcel_details WHERE status = {'created'};
-- latest event of each parcel
SELECT p.id, e.kind FROM parcels p, LATERAL (SELECT kind FROM events WHERE parcel_id = p.id ORDER BY scanned_at DESC LIMIT 1) e WHERE customer_id = {300};
-- parcels with a claim
SELECT id FROM parcels p WHERE depot_id = {200} AND EXISTS (SELECT FROM claims WHERE parcel_id = p.id);
-- delivered with an open claim
SELECT id FROM parcels WHERE status = {'delivered'} AND id IN (SELECT parcel_id FROM claims WHERE state = {'open'});
-- lost without a claim
SELECT id FROM parcels p WHERE status = {'lost'} AND NOT EXISTS (SELECT FROM claims WHERE parcel_id = p.id);
-- an hour's scans
SELECT d.code, count(*) FROM events e JOIN depots d ON d.id = e.depot_id WHERE scanned_at BETWEEN {'2026-03-30 10:00'} AND {'2026-03-30 11:00'} GROUP BY 1;
-- either key
SELECT id FROM parcels WHERE status = {'delivered'} AND (customer_id = {4711} OR tracking_code = {'TVC4CA4238A0B923'});
-- top customers
SELECT c.name, count(*) FROM parcels p JOIN customers c ON c.id = p.customer_id GROUP BY c.id ORDER BY 2 DESC, 1 LIMIT 10;
-- recipient search
SELECT id FROM parcels WHERE recipient ILIKE {'%abcde%'};
-- delivery times
SELECT service, avg(delivered_at - created_at), count(*) FILTER (WHERE delivered_at::date > due_date) FROM parcels WHERE status = {'delivered'} GROUP BY 1;
-- damage by service
SELECT service, count(*) FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE kind = {'damaged'} GROUP BY 1;
