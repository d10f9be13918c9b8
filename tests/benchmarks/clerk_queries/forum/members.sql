-- front page
SELECT p.id, p.title, m.handle, b.slug FROM posts p JOIN members m ON m.id = p.author_id JOIN boards b ON b.id = p.board_id WHERE p.deleted_at IS NULL AND p.published_at <= {'2025-12-01'} AND NOT b.is_private AND (m.banned_until IS NULL OR m.banned_until < {'2025-12-01'}) ORDER BY p.published_at DESC LIMIT 30;
-- board with pinned posts first
SELECT p.id, p.title FROM posts p JOIN boards b ON b.id = p.board_id WHERE b.slug = {'board3'} AND p.deleted_at IS NULL AND p.published_at IS NOT NULL ORDER BY p.is_pinned DESC, p.published_at DESC LIMIT 30;
-- largest board by its slug
SELECT p.id, p.title FROM posts p JOIN boards b ON b.id = p.board_id WHERE b.slug = {'board1'} AND p.deleted_at IS NULL AND p.published_at IS NOT NULL ORDER BY p.published_at DESC LIMIT 30;
-- feed of a member who follows many
SELECT p.id, p.title FROM posts p WHERE p.author_id IN (SELECT followed_id FROM follows WHERE follower_id = {'c4ca4238-a0b9-2382-0dcc-509a6f75849b'}) AND p.deleted_at IS NULL AND p.published_at IS NOT NULL ORDER BY p.published_at DESC LIMIT 20;
-- feed of a member who follows few
SELECT p.id, p.title FROM posts p JOIN follows f ON f.followed_id = p.author_id WHERE f.follower_id = md5({'3000'})::uuid AND p.deleted_at IS NULL AND p.published_at IS NOT NULL ORDER BY p.published_at DESC LIMIT 20;
-- feed with own posts
SELECT p.id FROM posts p WHERE (p.author_id = md5({'50'})::uuid OR p.author_id IN (SELECT followed_id FROM follows WHERE follower_id = md5({'50'})::uuid)) AND p.deleted_at IS NULL AND p.published_at < {'2025-10-01'} ORDER BY p.published_at DESC LIMIT 20;
-- visible posts by score
SELECT p.id, p.score FROM posts p JOIN boards b ON b.id = p.board_id WHERE NOT b.is_private OR EXISTS (SELECT 1 FROM memberships s WHERE s.board_id = b.id AND s.member_id = md5({'9'})::uuid) ORDER BY p.score DESC LIMIT 25 OFFSET {100};
-- best of a week
SELECT id, score FROM posts WHERE deleted_at IS NULL AND published_at >= {'2025-06-02'} AND published_at < {'2025-06-09'} ORDER BY score DESC LIMIT 10;
-- drafts of the most active author
SELECT id, title FROM posts WHERE author_id = {'c4ca4238-a0b9-2382-0dcc-509a6f75849b'} AND published_at IS NULL ORDER BY title;
-- page with counts and own vote
SELECT p.id, (SELECT count(*) FROM comments c WHERE c.post_id = p.id), (SELECT coalesce(sum(value), 0) FROM votes v WHERE v.target_type = 'Post' AND v.target_id = p.id::text), EXISTS (SELECT 1 FROM votes v WHERE v.target_type = 'Post' AND v.target_id = p.id::text AND v.member_id = md5({'1'})::uuid) FROM posts p WHERE p.board_id = {2} AND p.published_at IS NOT NULL ORDER BY p.published_at DESC LIMIT 30;
-- page grouped by its key
SELECT p.id, p.title, count(c.id) FROM posts p LEFT JOIN comments c ON c.post_id = p.id WHERE p.board_id = {20} AND p.published_at IS NOT NULL GROUP BY p.id ORDER BY p.published_at DESC LIMIT 30;
-- most discussed of a month
SELECT p.id, count(*) FROM posts p JOIN comments c ON c.post_id = p.id WHERE p.deleted_at IS NULL AND p.published_at >= {'2025-12-01'} GROUP BY p.id ORDER BY 2 DESC, 1 LIMIT 10;
-- thread of a popular post
SELECT c.id, c.body, m.handle FROM comments c JOIN members m ON m.id = c.author_id WHERE c.post_id = md5({'p7001'})::uuid ORDER BY c.created_at LIMIT 50;
-- top-level comments of a popular post
SELECT id FROM comments WHERE post_id = md5({'p120001'})::uuid AND parent_id IS NULL ORDER BY id LIMIT 20;
-- replies, recursively
WITH RECURSIVE r AS (SELECT id, 0 AS depth FROM comments WHERE id = {400062} UNION ALL SELECT c.id, depth + 1 FROM comments c JOIN r ON c.parent_id = r.id WHERE depth < {30}) SELECT * FROM r;
-- replies to a member
SELECT r.id, r.body FROM comments r JOIN comments c ON c.id = r.parent_id JOIN members m ON m.id = c.author_id WHERE m.handle = {'user30'} ORDER BY r.id DESC LIMIT 20;
-- replies to the most active member
SELECT r.id, r.body FROM comments r JOIN comments c ON c.id = r.parent_id JOIN members m ON m.id = c.author_id WHERE m.handle = {'user1'} ORDER BY r.id DESC LIMIT 20;
-- votes on a member's comments
SELECT sum(v.value) FROM comments c JOIN votes v ON v.target_type = {'Comment'} AND v.target_id = c.id::text WHERE c.author_id = md5({'20'})::uuid;
-- preloaded polymorphic votes
SELECT * FROM votes WHERE (target_type = {'Comment'} AND target_id IN ({'600'}, {'6006'}, {'900000'})) OR (target_type = {'Post'} AND target_id IN (md5({'p5'})::uuid::text, md5({'p2001'})::uuid::text));
-- unread badge
SELECT count(*) FROM notifications WHERE member_id = {'c4ca4238-a0b9-2382-0dcc-509a6f75849b'} AND read_at IS NULL;
-- notification list
SELECT n.id, p.title, m.handle FROM notifications n JOIN comments c ON c.id = n.comment_id JOIN posts p ON p.id = c.post_id JOIN members m ON m.id = p.author_id WHERE n.member_id = md5({'2'})::uuid ORDER BY n.id DESC LIMIT 15;
-- moderation queue
SELECT r.id, c.body, m.handle, b.slug FROM reports r JOIN comments c ON c.id = r.comment_id JOIN members m ON m.id = c.author_id JOIN posts p ON p.id = c.post_id JOIN boards b ON b.id = p.board_id WHERE NOT r.is_resolved ORDER BY c.created_at LIMIT 25;
-- most reported members
SELECT m.handle, count(*) FROM members m JOIN comments c ON c.author_id = m.id JOIN reports r ON r.comment_id = c.id WHERE r.reason = {'abuse'} GROUP BY m.handle HAVING count(*) >= {3} ORDER BY 2 DESC, 1;
-- comments by banned members
SELECT c.id FROM comments c WHERE c.author_id IN (SELECT id FROM members WHERE banned_until > {'2026-01-01'}) AND NOT EXISTS (SELECT 1 FROM reports r WHERE r.comment_id = c.id) ORDER BY c.id DESC LIMIT 50;
-- unanswered posts
SELECT p.id FROM posts p WHERE p.board_id = {1} AND p.published_at IS NOT NULL AND NOT EXISTS (SELECT 1 FROM comments c WHERE c.post_id = p.id AND c.author_id <> p.author_id AND c.id % 4 = 1) ORDER BY p.published_at DESC LIMIT 20;
-- mutual follows
SELECT m.handle FROM follows a JOIN follows b ON b.follower_id = a.followed_id AND b.followed_id = a.follower_id JOIN members m ON m.id = a.followed_id WHERE a.follower_id = md5({'1'})::uuid;
-- whom to follow
SELECT b.followed_id, count(*) FROM follows a JOIN follows b ON b.follower_id = a.followed_id WHERE a.follower_id = md5({'10'})::uuid AND b.followed_id NOT IN (SELECT followed_id FROM follows WHERE follower_id = md5({'10'})::uuid) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- leaderboard page
SELECT handle, karma, rank() OVER (ORDER BY karma DESC) FROM members WHERE banned_until IS NULL ORDER BY karma DESC, handle LIMIT 50 OFFSET {50};
-- a member's rank
SELECT count(*) + 1 FROM members WHERE karma > (SELECT karma FROM members WHERE handle = {'user500'});
-- recently seen, nulls last
SELECT handle FROM members WHERE profile ->> 'language' = {'fi'} ORDER BY last_seen_at DESC NULLS LAST, handle LIMIT 20;
-- mention autocomplete
SELECT handle FROM members WHERE handle LIKE {'user12%'} ORDER BY karma DESC, handle LIMIT 8;
-- latest post of every board
SELECT b.slug, p.title FROM boards b LEFT JOIN LATERAL (SELECT title FROM posts WHERE board_id = b.id AND deleted_at IS NULL AND published_at IS NOT NULL ORDER BY published_at DESC LIMIT 1) p ON true;
-- latest post of every board, distinct on
SELECT DISTINCT ON (board_id) board_id, title FROM posts WHERE deleted_at IS NULL AND published_at >= {'2025-12-15'} ORDER BY board_id, published_at DESC;
-- latest post of every board, by its maximum
SELECT p.board_id, p.title FROM posts p JOIN (SELECT board_id, max(published_at) latest FROM posts GROUP BY 1) l ON l.board_id = p.board_id AND l.latest = p.published_at;
-- latest comment of each moderator
SELECT m.handle, c.id FROM members m CROSS JOIN LATERAL (SELECT id FROM comments WHERE author_id = m.id ORDER BY created_at DESC LIMIT 1) c WHERE m.role = {'moderator'};
-- best two per board
SELECT board_id, id FROM (SELECT board_id, id, row_number() OVER (PARTITION BY board_id ORDER BY score DESC) n FROM posts WHERE board_id IN ({30}, {31}, {32}, {33})) s WHERE n <= {2};
-- daily active commenters
SELECT date_trunc('day', created_at), count(DISTINCT author_id) FROM comments WHERE created_at >= {'2025-12-17'} GROUP BY 1 ORDER BY 1;
-- sign-ups per month with growth
SELECT month, n, n - lag(n) OVER (ORDER BY month) FROM (SELECT date_trunc('month', created_at) AS month, count(*) n FROM members GROUP BY 1) s;
-- retention of a cohort
SELECT date_trunc('month', c.created_at), count(DISTINCT c.author_id) FROM members m JOIN comments c ON c.author_id = m.id WHERE m.created_at >= {'2024-06-03'} AND m.created_at < {'2024-06-10'} GROUP BY 1;
-- activity span of a member
SELECT min(created_at), max(created_at), count(*) FROM comments WHERE author_id = md5({'15'})::uuid;
-- activity of a member
(SELECT 'post' AS kind, published_at AS at FROM posts WHERE author_id = md5({'5'})::uuid AND published_at IS NOT NULL UNION ALL SELECT 'comment', created_at FROM comments WHERE author_id = md5({'5'})::uuid) ORDER BY at DESC, kind LIMIT 20;
-- next post of a board
SELECT id FROM posts WHERE board_id = (SELECT board_id FROM posts WHERE id = md5({'p1000'})::uuid) AND published_at > (SELECT published_at FROM posts WHERE id = md5({'p1000'})::uuid) ORDER BY published_at LIMIT 1;
-- batch in key order
SELECT id, title FROM posts WHERE id > {'80000000-0000-0000-0000-000000000000'} AND deleted_at IS NOT NULL ORDER BY id LIMIT 500;
