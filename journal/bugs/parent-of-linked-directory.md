# Through a linked directory, `../data` named another directory

**Found by.** Independent testing of the platform (a model).

**Symptom.** With `--config /srv/current/quorate.toml`, where `current` is a link, the node started empty in `/srv/data`.

**Cause.** `..` was removed from the text of the path before any link was resolved.

**Fix.** A link that `..` follows is resolved first. Other links stay, so no other path changes.

**Cost.** A node that has always been started through the link has its data at the old place, and would now start empty. So the file is refused while that place exists, with both paths in the message.

**Test.** `tests/cluster/operations/test_linked_configuration.py`.
