# Fifty million answers
