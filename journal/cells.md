# Cells
