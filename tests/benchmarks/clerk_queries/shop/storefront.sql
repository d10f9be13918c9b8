-- order page with its lines
SELECT o.id, u.email, p.title, v.name, i.quantity FROM orders o JOIN users u ON u.id = o.user_id JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id JOIN vendors v ON v.id = p.vendor_id WHERE o.public_id = md5({'4711'})::uuid;
-- history of the largest user
SELECT * FROM orders WHERE user_id = {1} ORDER BY placed_at DESC, id DESC LIMIT 25;
-- history of a mid-sized user
SELECT * FROM orders WHERE user_id = {40} ORDER BY placed_at DESC, id DESC LIMIT 25;
-- oldest shipped orders
SELECT * FROM orders WHERE state = {'shipped'} ORDER BY placed_at, id LIMIT 20;
-- latest orders with an old coupon
SELECT * FROM orders WHERE coupon_id BETWEEN {3} AND {6} ORDER BY id DESC LIMIT 20;
-- latest orders of a rare country
SELECT o.* FROM orders o JOIN users u ON u.id = o.user_id WHERE u.country = {'NZ'} ORDER BY o.placed_at DESC LIMIT 20;
-- latest orders of a common country
SELECT o.*, u.email FROM orders o JOIN users u ON u.id = o.user_id WHERE u.country = {'CA'} AND u.deleted_at IS NULL ORDER BY o.placed_at DESC LIMIT 20;
-- distinct orders with a vendor's products
SELECT DISTINCT o.id, o.placed_at, o.total FROM orders o JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id WHERE p.vendor_id = {300} ORDER BY o.placed_at DESC LIMIT 25;
-- orders that contain the best seller
SELECT o.id, o.total FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.order_id = o.id AND i.product_id = {1}) ORDER BY o.id DESC LIMIT 25;
-- orders that contain a rare product
SELECT o.id, o.total FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.order_id = o.id AND i.product_id = {39000}) ORDER BY o.id DESC LIMIT 25;
-- unpaid orders of a month
SELECT o.id FROM orders o WHERE o.placed_at >= {'2025-11-01'} AND o.placed_at < {'2025-12-01'} AND o.state <> {'cancelled'} AND NOT EXISTS (SELECT 1 FROM payments y WHERE y.order_id = o.id AND y.outcome = {'settled'});
-- users without an order
SELECT count(*) FROM users u LEFT JOIN orders o ON o.user_id = u.id WHERE o.id IS NULL;
-- products never reviewed
SELECT p.id, p.title FROM products p WHERE p.category_id = {7} AND p.id NOT IN (SELECT product_id FROM reviews) ORDER BY p.id LIMIT 50;
-- order by user or coupon
SELECT id, total FROM orders WHERE user_id = {900} OR coupon_id = {55} ORDER BY placed_at DESC LIMIT 30;
-- order by number or email
SELECT o.id, u.email FROM orders o JOIN users u ON u.id = o.user_id WHERE o.id = {31337} OR u.email = {'c4ca4238a0@example.org'} ORDER BY o.id LIMIT 30;
-- deep offset page
SELECT o.*, u.email FROM orders o JOIN users u ON u.id = o.user_id ORDER BY o.placed_at DESC LIMIT 25 OFFSET {5000};
-- keyset page by update time
SELECT * FROM orders WHERE (updated_at, id) > ({'2025-03-01 10:00'}, {290000}) ORDER BY updated_at, id LIMIT 500;
-- count for the paginator
SELECT count(*) FROM (SELECT DISTINCT o.id FROM orders o LEFT JOIN payments y ON y.order_id = o.id WHERE o.state IN ({'pending'}, {'shipped'}) AND y.method = {'wallet'}) s;
-- latest order of some users
SELECT DISTINCT ON (user_id) user_id, id, total FROM orders WHERE user_id BETWEEN {2000} AND {2200} ORDER BY user_id, placed_at DESC;
-- latest review of each product of a vendor
SELECT DISTINCT ON (r.product_id) r.product_id, r.rating FROM reviews r JOIN products p ON p.id = r.product_id WHERE p.vendor_id = {20} ORDER BY r.product_id, r.written_at DESC;
-- three reviews per product, lateral
SELECT p.id, r.id FROM products p LEFT JOIN LATERAL (SELECT id FROM reviews WHERE product_id = p.id ORDER BY written_at DESC LIMIT 3) r ON true WHERE p.category_id = {12};
-- three dearest per category, window
SELECT * FROM (SELECT id, category_id, row_number() OVER (PARTITION BY category_id ORDER BY price DESC, id) n FROM products WHERE is_listed) s WHERE n <= {3};
-- first rows by row number
SELECT * FROM (SELECT id, total, row_number() OVER (ORDER BY placed_at DESC) n FROM orders) s WHERE n BETWEEN {41} AND {60};
-- daily revenue of a month
SELECT date_trunc('day', placed_at), count(*), sum(total) FROM orders WHERE placed_at >= {'2025-12-01'} AND state <> {'cancelled'} GROUP BY 1 ORDER BY 1;
-- monthly revenue
SELECT date_trunc('month', paid_at), method, sum(amount) FROM payments WHERE outcome = {'settled'} GROUP BY 1, 2 ORDER BY 1, 2;
-- revenue by category in a week
SELECT c.name, sum(i.quantity * i.unit_price) FROM orders o JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id JOIN categories c ON c.id = p.category_id WHERE o.placed_at >= {'2025-10-06'} AND o.placed_at < {'2025-10-13'} GROUP BY c.name ORDER BY 2 DESC, 1 LIMIT 10;
-- best sellers of all time
SELECT p.id, p.title, sum(i.quantity) FROM products p JOIN items i ON i.product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 10;
-- first and last order of a state
SELECT min(placed_at), max(placed_at) FROM orders WHERE state = {'pending'};
-- last payment by a rare method
SELECT max(paid_at) FROM payments WHERE method = {'cheque'};
-- surname autocomplete
SELECT id, last_name FROM users WHERE last_name LIKE {'Kal%'} AND deleted_at IS NULL ORDER BY last_name, id LIMIT 10;
-- case-insensitive product search
SELECT id, title FROM products WHERE is_listed AND (title ILIKE {'%abc1%'} OR sku ILIKE {'%abc1%'}) ORDER BY price, id LIMIT 24;
-- cheapest of a category tree
WITH RECURSIVE tree AS (SELECT id FROM categories WHERE id = {3} UNION ALL SELECT c.id FROM categories c JOIN tree t ON c.parent_id = t.id) SELECT p.id, p.price FROM products p WHERE p.category_id IN (SELECT id FROM tree) AND is_listed ORDER BY price, id LIMIT 24;
-- products with their ratings
SELECT p.id, p.title, count(r.id), avg(r.rating) FROM products p LEFT JOIN reviews r ON r.product_id = p.id WHERE p.is_listed GROUP BY p.id ORDER BY p.id DESC LIMIT 24;
-- users with counts by subqueries
SELECT u.id, (SELECT count(*) FROM orders o WHERE o.user_id = u.id), (SELECT max(written_at) FROM reviews r WHERE r.user_id = u.id) FROM users u WHERE u.country = {'CA'} ORDER BY u.joined_at DESC LIMIT 25;
-- user joined to grouped totals
SELECT u.email, t.n, t.spent FROM users u LEFT JOIN (SELECT user_id, count(*) n, sum(total) spent FROM orders GROUP BY user_id) t ON t.user_id = u.id WHERE u.is_staff;
-- bought together
SELECT b.product_id, count(*) FROM items a JOIN items b ON b.order_id = a.order_id AND b.product_id <> a.product_id WHERE a.product_id = {15} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
-- has the user bought it
SELECT EXISTS (SELECT 1 FROM items i JOIN orders o ON o.id = i.order_id WHERE o.user_id = {60000} AND i.product_id = {1});
-- prefetch of a page's lines
SELECT i.*, p.title FROM items i JOIN products p ON p.id = i.product_id WHERE i.order_id = ANY ({'{5,90001,90002,90003,170000,250001,250002,250003,333333,499999}'}::bigint[]);
-- state counts
SELECT state, count(*) FROM orders GROUP BY state;
-- new buyers of a week
SELECT count(DISTINCT o.user_id) FROM orders o WHERE o.placed_at >= {'2025-12-24'} AND NOT EXISTS (SELECT 1 FROM orders e WHERE e.user_id = o.user_id AND e.placed_at < {'2025-12-24'});
-- sales of inactive vendors
SELECT v.name, count(*) FROM vendors v JOIN products p ON p.vendor_id = v.id JOIN items i ON i.product_id = p.id JOIN orders o ON o.id = i.order_id WHERE NOT v.is_active AND o.state = {'pending'} GROUP BY v.name;
-- calendar with gaps
SELECT d, count(o.id) FROM generate_series({'2025-12-01'}::timestamp, {'2025-12-14'}, '1 day') d LEFT JOIN orders o ON o.placed_at >= d AND o.placed_at < d + interval '1 day' AND o.state = {'cancelled'} GROUP BY d ORDER BY d;
-- products by attribute
SELECT id FROM products WHERE attributes ->> 'colour' = {'c3'} AND price BETWEEN {20} AND {60} ORDER BY price DESC, id LIMIT 24;
-- disputes with everything
SELECT o.id, u.email, y.method, (SELECT json_agg(product_id ORDER BY id)::text FROM items WHERE order_id = o.id) FROM orders o JOIN users u ON u.id = o.user_id LEFT JOIN payments y ON y.order_id = o.id AND y.outcome = {'settled'} WHERE o.state = {'disputed'} ORDER BY o.updated_at DESC LIMIT 50;
