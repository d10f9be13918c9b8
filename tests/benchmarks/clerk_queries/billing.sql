-- Written after the planner was corrected for the audits.
-- join of an integer to a numeric
SELECT count(*) FROM claims c JOIN customers u ON u.id = c.amount * 10;
-- join of an integer to a float
SELECT count(*) FROM claims c JOIN depots d ON d.capacity = round(c.amount::float8 * 2);
-- key compared with a numeric
SELECT recipient FROM parcels WHERE id = 777.0;
-- join by an extracted hour
SELECT h, count(id) FROM generate_series(0, 23) h LEFT JOIN claims ON extract(hour FROM opened_at) = h GROUP BY 1;
-- numeric in a subquery of integers
SELECT count(*) FROM claims WHERE amount IN (SELECT customer_id FROM parcels WHERE service = {'overnight'});
-- join of a date to a timestamp
SELECT day, count(id) FROM generate_series(timestamptz '2026-01-01', '2026-03-31', '1 day') day LEFT JOIN parcels ON due_date = day AND service = {'express'} GROUP BY 1;
-- price function
SELECT service, sum(compute_price(weight, service)) FROM parcels GROUP BY 1;
-- predicate function
SELECT count(*) FROM parcels WHERE is_on_day(created_at, {'2026-02-03'});
-- filter above a set function
SELECT id FROM list_parcels({'standard'}) WHERE customer_id = {4000};
-- look-up function
SELECT get_region(depot_id), count(*) FROM parcels WHERE status = {'returned'} GROUP BY 1;
-- full join of two summaries
SELECT count(*), sum(a.n), sum(b.n) FROM (SELECT customer_id, count(*) n FROM parcels WHERE service = 'express' GROUP BY 1) a FULL JOIN (SELECT customer_id, count(*) n FROM parcels WHERE status = 'returned' GROUP BY 1) b USING (customer_id);
-- right join with few matches
SELECT count(*), count(p.id) FROM parcels p RIGHT JOIN claims c ON c.opened_at = p.delivered_at AND p.service = {'overnight'};
-- six tables
SELECT d.region, u.country, sum(c.amount), count(DISTINCT e.device_id) FROM claims c JOIN parcels p ON p.id = c.parcel_id JOIN customers u ON u.id = p.customer_id JOIN depots d ON d.id = p.depot_id JOIN events e ON e.parcel_id = p.id JOIN declarations x ON x.parcel_id = p.id WHERE x.document ->> 'insured' = {'true'} GROUP BY 1, 2;
-- join of large tables without an index
SELECT count(*) FROM parcels a JOIN parcels b ON right(a.recipient, 8) = lower(right(b.tracking_code, 8));
-- join by a prefix
SELECT count(*) FROM depots d JOIN customers u ON u.name LIKE 'Customer ' || d.id || '%' WHERE d.region = {'region 3'};
-- join by inequality
SELECT count(*) FROM depots d JOIN claims c ON c.amount * 2 > d.capacity;
-- not in a large subquery
SELECT count(*) FROM parcels WHERE id NOT IN (SELECT parcel_id FROM declarations);
-- pairs not in a subquery
SELECT count(*) FROM parcels WHERE status = 'returned' AND (customer_id, depot_id) NOT IN (SELECT customer_id, depot_id FROM parcels WHERE service = {'overnight'});
-- membership as a column
SELECT id IN (SELECT parcel_id FROM claims), count(*) FROM parcels GROUP BY 1;
-- existence in a case
SELECT sum(CASE WHEN EXISTS (SELECT FROM claims c WHERE c.amount = p.weight) THEN 1 ELSE 0 END) FROM parcels p;
-- either of two existences
SELECT count(*) FROM customers u WHERE EXISTS (SELECT FROM parcels WHERE customer_id = u.id AND status = {'lost'}) OR EXISTS (SELECT FROM parcels WHERE customer_id = u.id AND trailer_id = {7});
-- existence with an inequality
SELECT count(*) FROM parcels p WHERE status = {'returned'} AND EXISTS (SELECT FROM parcels q WHERE q.customer_id = p.customer_id AND q.status = 'lost' AND q.created_at > p.created_at);
-- existence with a having clause
SELECT count(*) FROM customers u WHERE tier = {'gold'} AND EXISTS (SELECT FROM parcels WHERE customer_id = u.id GROUP BY depot_id HAVING count(*) > 3);
-- correlated membership
SELECT count(*) FROM parcels p WHERE service = {'overnight'} AND 'damaged' IN (SELECT kind FROM events WHERE parcel_id = p.id);
-- three correlated columns
SELECT id, (SELECT count(*) FROM parcels WHERE customer_id = u.id), (SELECT max(created_at) FROM parcels WHERE customer_id = u.id), (SELECT sum(weight) FROM parcels WHERE customer_id = u.id) FROM customers u WHERE tier = {'gold'};
-- order by a correlated count
SELECT id FROM customers u ORDER BY (SELECT count(*) FROM parcels WHERE customer_id = u.id) DESC, id LIMIT 10;
-- correlated rank
SELECT id, (SELECT count(*) FROM claims b WHERE b.amount > a.amount) FROM claims a WHERE state = {'open'} AND id < 5000;
-- lighter than any claim
SELECT count(*) FROM parcels WHERE depot_id = {9} AND weight * 40 > ANY (SELECT amount + 600 FROM claims WHERE state = 'open');
-- lateral summary
SELECT sum(n), max(last_time) FROM parcels p, LATERAL (SELECT count(*) n, max(scanned_at) last_time FROM events WHERE parcel_id = p.id) s WHERE service = {'express'};
-- unpivoted times
SELECT label, count(moment) FROM parcels, LATERAL (VALUES ('created', created_at), ('delivered', delivered_at)) v (label, moment) GROUP BY 1;
-- days in transit
SELECT day, count(*) FROM parcels, generate_series(created_at::date, delivered_at::date, '1 day') day WHERE service = {'express'} GROUP BY 1;
-- array of a subquery
SELECT count(*) FROM events WHERE parcel_id = ANY (ARRAY(SELECT parcel_id FROM claims WHERE state = {'open'}));
-- unindexed array of a subquery
SELECT count(*) FROM parcels WHERE weight = ANY (ARRAY(SELECT amount FROM claims WHERE state = {'open'} AND id < 3000));
-- long list of exclusions
SELECT count(*) FROM events WHERE depot_id NOT IN (2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37, 41, 43, 47, 53, 59, 61, 67, 71, 73, 79, 83, 89, 97);
-- twenty alternative keys
SELECT kind FROM events WHERE (parcel_id = 10 AND number = 1) OR (parcel_id = 2000 AND number = 2) OR (parcel_id = 3000 AND number = 1) OR (parcel_id = 4000 AND number = 2) OR (parcel_id = 5000 AND number = 1) OR (parcel_id = 6000 AND number = 2) OR (parcel_id = 7000 AND number = 1) OR (parcel_id = 8000 AND number = 2) OR (parcel_id = 9000 AND number = 1) OR (parcel_id = 10000 AND number = 2) OR (parcel_id = 11000 AND number = 1) OR (parcel_id = 12000 AND number = 2) OR (parcel_id = 13000 AND number = 1) OR (parcel_id = 14000 AND number = 2) OR (parcel_id = 15000 AND number = 1) OR (parcel_id = 16000 AND number = 2) OR (parcel_id = 17000 AND number = 1) OR (parcel_id = 18000 AND number = 2) OR (parcel_id = 19000 AND number = 1) OR (parcel_id = 20000 AND number > 1);
-- alternative periods
SELECT count(*) FROM events WHERE scanned_at BETWEEN '2026-01-05' AND '2026-01-06' OR scanned_at BETWEEN '2026-02-05' AND '2026-02-06' OR device_id IN (4, 5);
-- optional filters
SELECT id FROM parcels WHERE ({4000} = 0 OR customer_id = {4000}) AND ({''} = '' OR status = {''});
-- filter chosen by a case
SELECT id FROM parcels WHERE CASE WHEN {'customer'} = 'customer' THEN customer_id = {4000} ELSE depot_id = 3 END;
-- key or a subquery
SELECT count(*) FROM parcels WHERE customer_id = {4000} OR id IN (SELECT parcel_id FROM claims WHERE state = 'open');
-- second column of an index
SELECT count(*) FROM events WHERE number = {4} AND device_id < 100;
-- running balance
SELECT max(total) FROM (SELECT sum(weight) OVER (PARTITION BY customer_id ORDER BY created_at, id) total FROM parcels) s;
-- three different windows
SELECT max(a + b + c) FROM (SELECT rank() OVER (ORDER BY weight) a, count(*) OVER (PARTITION BY depot_id) b, dense_rank() OVER (PARTITION BY service ORDER BY due_date) c FROM parcels) s;
-- windows in key order
SELECT count(*) FROM (SELECT first_value(depot_id) OVER w a, lead(depot_id) OVER w b FROM events WINDOW w AS (PARTITION BY parcel_id ORDER BY number)) s WHERE a = b;
-- filter on a window's partition
SELECT id, n FROM (SELECT id, customer_id, row_number() OVER (PARTITION BY customer_id ORDER BY id) n FROM parcels) s WHERE customer_id = {4000};
-- largest customers by share
SELECT count(*) FROM (SELECT sum(sum(weight)) OVER (ORDER BY sum(weight) DESC, customer_id) / sum(sum(weight)) OVER () fraction FROM parcels GROUP BY customer_id) s WHERE fraction < {0.8};
-- consecutive days
SELECT max(n) FROM (SELECT count(*) n FROM (SELECT customer_id, due_date - (row_number() OVER (PARTITION BY customer_id ORDER BY due_date))::int base FROM (SELECT DISTINCT customer_id, due_date FROM parcels) d) s GROUP BY customer_id, base) runs;
-- outliers of a depot
SELECT count(*) FROM (SELECT weight, avg(weight) OVER w mean, stddev(weight) OVER w deviation FROM parcels WHERE service = {'express'} WINDOW w AS (PARTITION BY depot_id)) s WHERE weight > mean + deviation;
-- moving mean of numerics
SELECT max(mean) FROM (SELECT avg(weight) OVER (ORDER BY id ROWS BETWEEN 50 PRECEDING AND 50 FOLLOWING) mean FROM parcels) s;
-- first page of a window
SELECT id, lag(created_at) OVER (ORDER BY id) FROM parcels ORDER BY id LIMIT 20;
-- distinct triples
SELECT count(*) FROM (SELECT DISTINCT device_id, depot_id, scanned_at::date FROM events) s;
-- distinct rows as a value
SELECT count(DISTINCT (customer_id, depot_id)) FROM parcels;
-- three distinct counts
SELECT due_date, count(DISTINCT customer_id), count(DISTINCT depot_id), count(DISTINCT status) FROM parcels GROUP BY 1;
-- distinct parcels by day
SELECT scanned_at::date, count(DISTINCT parcel_id) FROM events GROUP BY 1;
-- heaviest of each customer
SELECT sum(id) FROM (SELECT DISTINCT ON (customer_id) id FROM parcels ORDER BY customer_id, weight DESC, id) s;
-- first distinct customers
SELECT DISTINCT customer_id FROM parcels WHERE service = {'express'} ORDER BY 1 DESC LIMIT 30;
-- heaviest with ties
SELECT id FROM parcels ORDER BY weight DESC FETCH FIRST 5 ROWS WITH TIES;
-- mixed directions
SELECT id FROM parcels ORDER BY depot_id DESC, created_at, id LIMIT 30;
-- latest by a coalesced time
SELECT id FROM parcels ORDER BY coalesce(delivered_at, created_at) DESC, id LIMIT 30;
-- first groups
SELECT parcel_id, count(*), max(scanned_at) FROM events GROUP BY 1 HAVING count(*) > {3} ORDER BY 1 LIMIT 30;
-- top of a million groups
SELECT parcel_id, max(scanned_at) - min(scanned_at) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- deep page of a view
SELECT id, name, code FROM parcel_details ORDER BY created_at DESC, id DESC OFFSET 50000 LIMIT 20;
-- earliest unfinished of gold customers
SELECT id FROM parcel_details WHERE tier = {'gold'} AND status = {'created'} ORDER BY id LIMIT 10;
-- median by an offset
SELECT weight FROM parcels ORDER BY weight OFFSET (SELECT count(*) / 2 FROM parcels) LIMIT 1;
-- modes and quartiles
SELECT depot_id, mode() WITHIN GROUP (ORDER BY service), percentile_disc(ARRAY[0.25, 0.75]) WITHIN GROUP (ORDER BY weight) FROM parcels GROUP BY 1;
-- statistics of weights
SELECT service, round(variance(weight), 6), round(corr(weight, depot_id)::numeric, 6), bool_and(weight > 1) FROM parcels GROUP BY 1;
-- grouping sets of a join
SELECT region, tier, service, count(*), sum(weight) FROM parcel_details GROUP BY GROUPING SETS ((region, tier), (service), ());
-- ordered lists of codes
SELECT max(md5(codes)) FROM (SELECT string_agg(tracking_code, ',' ORDER BY created_at, id) codes FROM parcels GROUP BY customer_id) s;
-- invoice lines
SELECT count(*), sum(total) FROM (SELECT u.id, u.name, date_trunc('month', created_at), service, round(sum(greatest(ceil(weight), 2) * 1.19), 2) total FROM parcels JOIN customers u ON u.id = customer_id GROUP BY 1, 2, 3, 4) s;
-- intersection of all rows
SELECT count(*) FROM (SELECT id, depot_id FROM parcels INTERSECT ALL SELECT parcel_id, depot_id FROM events WHERE number = {2}) s;
-- union of large inputs
SELECT count(*) FROM (SELECT created_at FROM parcels UNION SELECT delivered_at FROM parcels) s;
-- latest of a union
SELECT max(moment) FROM (SELECT created_at moment FROM parcels UNION ALL SELECT scanned_at FROM events) s;
-- tree of customers
WITH RECURSIVE tree AS (SELECT id, 0 depth FROM customers WHERE id = {1} UNION ALL SELECT u.id, depth + 1 FROM customers u JOIN tree ON u.id / 4 = tree.id) SELECT depth, count(*) FROM tree GROUP BY 1;
-- JSON order
SELECT parcel_id FROM declarations WHERE document #>> '{value,currency}' = {'USD'} ORDER BY document -> 'items' -> 0 -> 'quantity' DESC, 1 LIMIT 20;
-- JSON keys
SELECT key, count(*) FROM declarations, jsonb_each(document) GROUP BY 1;
-- JSON records
SELECT category, sum(quantity) FROM declarations, jsonb_to_recordset(document -> 'items') item (category text, quantity int) GROUP BY 1;
-- JSON groups
SELECT count(*) FROM (SELECT document -> 'items' FROM declarations GROUP BY 1) s;
-- JSON edits
SELECT sum(length(((document - 'remark') || '{"checked": true}')::text)) FROM declarations;
-- JSON of many fields
SELECT max(document ->> 'origin'), count(document ->> 'remark'), max(document -> 'value' ->> 'currency'), sum(jsonb_array_length(document -> 'items')), count(*) FILTER (WHERE (document -> 'insured')::boolean) FROM declarations;
-- JSON nested export
SELECT length(json_agg(json_build_object('id', id, 'events', (SELECT json_agg(e ORDER BY number) FROM events e WHERE parcel_id = p.id)) ORDER BY id)::text) FROM parcels p WHERE depot_id = {20};
-- words of remarks
SELECT word, count(*) FROM declarations, regexp_split_to_table(document ->> 'remark', '\s+') word GROUP BY 1 HAVING count(*) > {5};
-- labels
SELECT max(format('%s/%s/%s', lpad(id::text, 9, '0'), initcap(service), translate(split_part(recipient, ' ', 2), 'abc', 'xyz'))) FROM parcels;
-- similar codes
SELECT count(*) FROM parcels WHERE tracking_code SIMILAR TO {'TV(A|B)%[0-9]F'};
-- anchored regular expression
SELECT id FROM parcels WHERE tracking_code ~ {'^TVABC'};
-- code that starts with a text
SELECT id FROM parcels WHERE starts_with(tracking_code, {'TVABC'});
-- digits of a recipient
SELECT substring(recipient FROM '[0-9][0-9]'), count(*) FROM parcels GROUP BY 1;
-- search of a whole row
SELECT count(*) FROM customers u WHERE u::text ILIKE {'%abc%'};
-- formatted amounts
SELECT max(to_char(weight * 1000, 'FM999G999D00')) FROM parcels WHERE service = {'express'};
-- mean durations by week
SELECT to_char(created_at, 'IYYY-IW'), avg(delivered_at - created_at), max(age(delivered_at, created_at)) FROM parcels GROUP BY 1;
-- overlapping periods
SELECT count(*) FROM parcels WHERE (created_at, delivered_at) OVERLAPS (timestamptz '2026-02-01', interval '1 day');
-- late on working days
SELECT count(*) FROM parcels WHERE (delivered_at AT TIME ZONE 'America/New_York')::date > due_date AND extract(isodow FROM due_date) < {6};
-- working days of each parcel
SELECT sum((SELECT count(*) FROM generate_series(created_at, delivered_at, '1 day') day WHERE extract(isodow FROM day) < 6)) FROM parcels WHERE service = {'express'};
-- last hour of the data
SELECT kind, count(*) FROM events WHERE scanned_at > (SELECT max(scanned_at) - interval '1 hour' FROM events) GROUP BY 1;
-- period from a WITH query
WITH period AS (SELECT timestamptz '2026-02-03' start_time, interval '2 hours' duration) SELECT service, count(*) FROM parcels, period WHERE created_at >= start_time AND created_at < start_time + duration GROUP BY 1;
-- claim in force at each loss
SELECT p.id, (SELECT c.id FROM claims c WHERE opened_at <= p.created_at ORDER BY opened_at DESC LIMIT 1) FROM parcels p WHERE status = {'lost'};
