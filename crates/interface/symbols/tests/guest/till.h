struct Till { Till(); int total; };
