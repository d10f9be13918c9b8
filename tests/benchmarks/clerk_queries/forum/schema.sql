-- A discussion site with UUID keys and polymorphic references: ${row_count} / 4 posts, skewed by author, board and popularity.
CREATE TABLE members (id uuid PRIMARY KEY, handle text NOT NULL UNIQUE, role text NOT NULL, karma int NOT NULL, profile jsonb NOT NULL,
  created_at timestamptz NOT NULL, last_seen_at timestamptz, banned_until timestamptz);
CREATE INDEX ON members (karma DESC);
CREATE INDEX ON members (last_seen_at);
CREATE TABLE boards (id int PRIMARY KEY, slug text NOT NULL UNIQUE, is_private boolean NOT NULL);
CREATE TABLE memberships (member_id uuid, board_id int, PRIMARY KEY (member_id, board_id));
CREATE TABLE follows (follower_id uuid, followed_id uuid, PRIMARY KEY (follower_id, followed_id));
CREATE INDEX ON follows (followed_id);
CREATE TABLE posts (id uuid PRIMARY KEY, board_id int NOT NULL, author_id uuid NOT NULL, title text NOT NULL, score double precision NOT NULL,
  is_pinned boolean NOT NULL, published_at timestamptz, deleted_at timestamptz);
CREATE INDEX ON posts (board_id, published_at);
CREATE INDEX ON posts (author_id, published_at);
CREATE INDEX ON posts (published_at) WHERE deleted_at IS NULL;
CREATE INDEX ON posts (score);
CREATE TABLE comments (id bigint PRIMARY KEY, post_id uuid NOT NULL, parent_id bigint, author_id uuid NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL);
CREATE INDEX ON comments (post_id);
CREATE INDEX ON comments (parent_id);
CREATE INDEX ON comments (author_id);
CREATE INDEX ON comments (created_at);
CREATE TABLE votes (id bigint PRIMARY KEY, target_type varchar(20) NOT NULL, target_id text NOT NULL, member_id uuid NOT NULL, value smallint NOT NULL);
CREATE INDEX ON votes (target_type, target_id);
CREATE INDEX ON votes (member_id);
CREATE TABLE notifications (id bigint PRIMARY KEY, member_id uuid NOT NULL, comment_id bigint NOT NULL, read_at timestamptz);
CREATE INDEX ON notifications (member_id, read_at);
CREATE TABLE reports (id int PRIMARY KEY, comment_id bigint NOT NULL, reason text NOT NULL, is_resolved boolean NOT NULL);
INSERT INTO boards SELECT i, 'board' || i, i % 9 = 0 FROM generate_series(1, 400) i;
INSERT INTO members SELECT md5(i::text)::uuid, 'user' || i, CASE WHEN i % 2500 = 9 THEN 'moderator' ELSE 'member' END, 1000000 / (i + 9),
  jsonb_build_object('language', CASE WHEN i % 40 = 0 THEN 'fi' ELSE 'en' END), timestamptz '2023-01-01' + i * interval '15 minutes',
  CASE WHEN i % 4 > 0 THEN timestamptz '2026-01-01' - i * 7919 % 80021 * interval '5 minutes' END,
  CASE WHEN i % 613 = 0 THEN timestamptz '2026-02-01' END FROM generate_series(1, 80000) i;
INSERT INTO memberships SELECT DISTINCT md5(i::text)::uuid, 1 + i * n * 37 % 400 FROM generate_series(1, 20000) i, generate_series(1, 3) n;
INSERT INTO follows SELECT DISTINCT md5(i::text)::uuid, md5((1 + floor(80000 * ((i * 7919 + n * 104729) % 100003 / 100003::float8) ^ 4))::text)::uuid
  FROM generate_series(1, 4000) i, generate_series(1, 5 + 600 / i) n;
