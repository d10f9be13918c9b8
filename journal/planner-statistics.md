# Planner statistics

## Problem

The planner assumed ten rows for any equality, and took the first index on a tie. Of the 42 queries in
`tests/benchmarks/clerk_queries/development.sql`, on a million parcels, 19 took more than 3 times
PostgreSQL's CPU time and 9 more than 100 times. The geometric mean of the ratios was 8.0.
