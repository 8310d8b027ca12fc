<?php
echo $t->insert('api/v4/router/server/hopproof-session');
