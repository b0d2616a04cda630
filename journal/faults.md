# Faults and the checker

## The seeds

Chosen before the storm had ever been run: **1** (its own), and **2, 37, 1009, 65537, 20270104**.
