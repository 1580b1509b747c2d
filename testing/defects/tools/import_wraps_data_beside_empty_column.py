"""An export that a spreadsheet has saved with an empty column is imported with every object's data wrapped
in another JSON object.

Promise: "an empty column that has no name" is skipped, and an object's data is its other columns as JSON
"unless the only one is `data`" (docs/reference/commands.md).

Cause: `locate_data_and_ttl` (tools/data/src/files/csv.rs) tests `names.len() == 2`, where it has just
counted the `named` columns. With CONTROL=1 the lines do not end with a delimiter.
"""

from harness import verdict
from imported_files import CONTROL, imported

end = "\n" if CONTROL else ",\n"
found = imported("a.csv", f'id,data{end}1,"{{""name"":""Ada""}}"{end}')
verdict(found != {1: '{"name":"Ada"}'}, f"the import exits with 0, and the data is {found[1]}")
