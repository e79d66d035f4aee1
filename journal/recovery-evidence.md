# Which reports prove which records
