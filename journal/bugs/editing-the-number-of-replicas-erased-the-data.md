# Editing the number of replicas erased the data

2027-01-06

**How it showed.** Somebody who tried Keelhaul as a new user would deleted two of nine replicas from the configurations. The group opened an empty epoch.

**Cause.** The files of a group of nine look like damage to a group of seven, and nothing refused the edit.

**Fix.** The number of replicas is signed into each replica's certificate, and [a configuration that disagrees is refused](../process/tell-an-edit-from-damage-by-its-shape.md).

**Test.** `TestEditedGroupSizeIsRefused`.

**Cost.** Certificates of replicas have a new form.
