# Measuring the 1 ms
