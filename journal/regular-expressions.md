# Regular expressions

## Problem

Matching runs on an event loop that thousands of connections share, so it must not take exponential
time. RE2 guarantees that, but chooses among possible matches by Perl's rules or by overall length.
PostgreSQL gives each subexpression a preference, longest or shortest, and divides the match from left
to right. `regexp_match('ab', '(a|ab)(b?)')` was `{a,b}` instead of `{ab,""}`.

I took this for a corner case. A generator of nested patterns (`tests/cluster/differential/patterns.py`) found
2,061 differences in 40,000 statements, some as plain as `a+?.?`, and 5,160 refusals.

## Options

| Option | Outcome |
|---|---|
| Translate the text to RE2's syntax | The first version. Besides the above, `\m` and `\M` had to be refused, and RE2 folds the case of non-ASCII letters. |
| Refuse the ambiguous patterns | Not built. Proving a pattern unambiguous needs an automaton too, and `(.*)-(.*)` is ambiguous. |
| Divide the match by calling RE2 on every possible split | Not built. Quadratic in the length of the match. |
| RE2 finds the start; our own automaton finds the end and the groups | Built. |

The pattern is parsed once into a tree, with character classes as explicit ranges. The RE2 pattern is
printed from the tree. In the automaton each subexpression has its own entry and exit. To split a
concatenation, a backward run of the rest marks the offsets from which it matches, and a forward run
of the first part picks its preferred one: two linear passes per group. `~`, and greedy patterns whose
groups are not read, run on RE2 alone. A repeated group such as `(a|a*b)*` can take quadratic time; it
yields and can be cancelled. For what RE2 cannot express (lookaround, `\m`, `\M`, nested counts above
1,000), it searches for a superset and the automaton checks each candidate.

## Results

| Version | Statements | Differences | Refused |
|---|---|---|---|
| Translation | 40,000 | 2,061 | 5,160 |
| Automaton | 60,000 | 174 | 19 |
| With the fix below | 60,000 | 0 | 19 |

The 174 had one cause: the backward run for the rest of `x*` ended at a state inside the loop, so it
allowed no further repetition. The 19 are back-references.

One more difference appeared after about 500,000 further patterns. The backward run for the rest of
`x?` followed the edge that skips `x`, left the subexpression, and came back through an enclosing
loop. A repetition with captures now skips one copy at a time, so every path passes the run's end.
