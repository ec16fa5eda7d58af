"""Promise: an observer may use the replica's const methods, and can mirror the totals from on_snapshot (L7, V10).
Trigger: one refresh_variables learns of three new variables, and the observer reads every variable that variables()
lists.
Result: the list has variables with no name, which are not set up yet."""
from library_site import judge, run_observers

judge(lambda: run_observers("mirror", "only real variables"))
