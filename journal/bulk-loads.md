# Loading a graph as sorted tables
